#include "rpc/tls_session.h"

#include <netinet/in.h>
#include <openssl/ssl.h>

#include "common/crypto.h"

namespace baton::rpc {
namespace {

constexpr size_t kInputBytes = 64 * kKiB;

unsigned copy_key(const Credential& credential, unsigned char* key, unsigned max_key_bytes) {
  return compute_sha256(credential.token).copy(reinterpret_cast<char*>(key), max_key_bytes);
}

/// The suffix selects the secret during a rotation.
std::string make_key_identity(const Credential& credential) {
  return fmt::format("{}/{}", credential.timeline,
                     encode_hex(compute_hmac_sha256(credential.token, "identity")).substr(0, 16));
}

std::optional<Credential> find_credential(const ClusterSecret& cluster_secret, std::string_view identity) {
  const auto timeline = parse_timeline_id(identity.substr(0, identity.find('/')));
  if (!timeline.ok()) return std::nullopt;
  for (const ClusterSecret& secret : cluster_secret.list_accepted_secrets()) {
    Credential credential = secret.get_timeline_credential(*timeline);
    if (make_key_identity(credential) == identity) return credential;
  }
  return std::nullopt;
}

}  // namespace

bool requires_encryption(const sockaddr* peer) {
  if (peer->sa_family == AF_UNIX) return false;
  if (peer->sa_family == AF_INET) {
    return ntohl(reinterpret_cast<const sockaddr_in*>(peer)->sin_addr.s_addr) >> 24 != IN_LOOPBACKNET;
  }
  const in6_addr& address = reinterpret_cast<const sockaddr_in6*>(peer)->sin6_addr;
  return !IN6_IS_ADDR_LOOPBACK(&address) &&
         !(IN6_IS_ADDR_V4MAPPED(&address) && address.s6_addr[12] == IN_LOOPBACKNET);
}

const TlsContext& TlsSession::get_context() {
  // It is never freed, because a process can exit while other threads use it.
  static const TlsContext* const context = [] {
    const auto* result = new TlsContext(make_tls_context());
    SSL_CTX* created = result->get();
    BATON_CHECK(SSL_CTX_set_min_proto_version(created, TLS1_3_VERSION) == 1 &&
                SSL_CTX_set_ciphersuites(created, "TLS_AES_128_GCM_SHA256") == 1);
    SSL_CTX_set_psk_client_callback(
        created, [](SSL* ssl, const char*, char* identity, unsigned max_identity_bytes, unsigned char* key,
                    unsigned max_key_bytes) {
          const Credential& credential = static_cast<TlsSession*>(SSL_get_app_data(ssl))->client_credential_;
          identity[make_key_identity(credential).copy(identity, max_identity_bytes - 1)] = '\0';
          return copy_key(credential, key, max_key_bytes);
        });
    SSL_CTX_set_psk_server_callback(
        created, [](SSL* ssl, const char* identity, unsigned char* key, unsigned max_key_bytes) {
          const TlsSession& session = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
          for (const Credential& credential : session.accepted_credentials_) {
            if (make_key_identity(credential) == identity) return copy_key(credential, key, max_key_bytes);
          }
          if (!session.server_secret_) return 0U;
          const std::optional<Credential> credential = find_credential(*session.server_secret_, identity);
          return credential ? copy_key(*credential, key, max_key_bytes) : 0;
        });
    return result;
  }();
  return *context;
}

TlsSession::TlsSession(bool is_server)
    : connection_(get_context(), is_server, *this), input_(kInputBytes, '\0') {
  SSL_set_app_data(connection_.get_handle(), this);
}

TlsSession::TlsSession(Credential client_credential) : TlsSession(/*is_server=*/false) {
  client_credential_ = std::move(client_credential);
  // No authority is trusted, so a server that answers with a certificate instead of the key is refused.
  SSL_set_verify(connection_.get_handle(), SSL_VERIFY_PEER, nullptr);
  connection_.advance_handshake();
}

TlsSession::TlsSession(ClusterSecret server_secret) : TlsSession(/*is_server=*/true) {
  server_secret_ = std::move(server_secret);
}

TlsSession::TlsSession(std::vector<Credential> accepted_credentials) : TlsSession(/*is_server=*/true) {
  accepted_credentials_ = std::move(accepted_credentials);
}

std::span<char> TlsSession::prepare_input() { return input_; }

size_t TlsSession::read_socket(std::span<char> output) {
  const size_t size_bytes = unread_input_.copy(output.data(), output.size());
  unread_input_.remove_prefix(size_bytes);
  return size_bytes;
}

size_t TlsSession::write_socket(std::string_view data) {
  output_.append(data);
  return data.size();
}

Status TlsSession::make_tls_error() const {
  return make_error(is_established() ? StatusCode::kUnavailable : StatusCode::kUnauthenticated,
                    "TLS failed ({}); both ends need the same cluster secret", connection_.get_error_text());
}

Status TlsSession::commit_input(size_t size_bytes, FrameReader& reader) {
  unread_input_ = {input_.data(), size_bytes};
  while (const size_t plaintext_bytes = connection_.read(reader.prepare())) reader.commit(plaintext_bytes);
  return connection_.get_stop_reason() == TlsConnection::StopReason::kNeedsInput ? OkStatus()
                                                                                 : make_tls_error();
}

Status TlsSession::encrypt(std::string& plaintext, std::string& output) {
  output.append(output_);
  output_.clear();
  if (!is_established()) return OkStatus();
  std::string_view remaining = plaintext;
  // The records go directly to the caller's buffer.
  output_.swap(output);
  for (size_t size_bytes = 1; size_bytes > 0 && !remaining.empty(); remaining.remove_prefix(size_bytes))
    size_bytes = connection_.write(remaining);
  output_.swap(output);
  if (!remaining.empty()) return make_tls_error();
  plaintext.clear();
  return OkStatus();
}

}  // namespace baton::rpc
