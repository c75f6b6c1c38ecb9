#include "rpc/tls_session.h"

#include <netinet/in.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>

#include "common/crypto.h"
#include "common/version.h"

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

/// Returns the error in `input` if that is an unencrypted error frame. Anybody can have sent it, so its code
/// is ignored.
Status check_refusal(std::string_view input) {
  constexpr size_t kMaxRefusalBytes = kKiB;
  FrameReader reader(kMaxRefusalBytes);
  const std::span<char> space = reader.prepare();
  reader.commit(input.copy(space.data(), space.size()));
  const std::optional<Frame> frame = reader.read_frame().value_or(std::nullopt);
  if (!frame || !frame->is_connection_error()) return OkStatus();
  return make_error(StatusCode::kUnavailable, "the peer refused the TLS handshake with {:?}",
                    std::string(frame->get_error().message()));
}

}  // namespace

SSL_CTX* TlsSession::get_context() {
  static SSL_CTX* const context = [] {
    SSL_CTX* created = SSL_CTX_new(TLS_method());
    BATON_CHECK(created != nullptr && SSL_CTX_set_min_proto_version(created, TLS1_3_VERSION) == 1 &&
                SSL_CTX_set_ciphersuites(created, "TLS_AES_128_GCM_SHA256") == 1);
    // Where the system prefers P-384, a handshake takes 4 ms of CPU time: too long to query 400 nodes.
    BATON_CHECK(SSL_CTX_set1_groups_list(created, "X25519:P-256") == 1);
    SSL_CTX_set_num_tickets(created, 0);
    SSL_CTX_set_psk_client_callback(
        created, [](SSL* ssl, const char*, char* identity, unsigned max_identity_bytes, unsigned char* key,
                    unsigned max_key_bytes) {
          const Credential& credential = static_cast<TlsSession*>(SSL_get_app_data(ssl))->client_credential_;
          identity[make_key_identity(credential).copy(identity, max_identity_bytes - 1)] = '\0';
          return copy_key(credential, key, max_key_bytes);
        });
    SSL_CTX_set_psk_server_callback(created, [](SSL* ssl, const char* identity, unsigned char* key,
                                                unsigned max_key_bytes) {
      TlsSession& session = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
      for (const Credential& credential : session.accepted_credentials_) {
        if (make_key_identity(credential) == identity) return copy_key(credential, key, max_key_bytes);
      }
      if (!session.server_secret_) return 0U;
      const std::optional<Credential> credential = find_credential(*session.server_secret_, identity);
      if (!credential) return 0U;
      // A client can offer several identities, and others after a HelloRetryRequest. Only one gets a key, so
      // that a finished handshake proves that one.
      if (session.client_credential_.token.empty()) session.client_credential_ = *credential;
      return session.client_credential_.token == credential->token ? copy_key(*credential, key, max_key_bytes)
                                                                   : 0;
    });
    return created;
  }();
  return context;
}

/// Memory BIOs would clear and copy every byte once more in each direction.
BIO* TlsSession::make_bio() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "baton rpc");
    BIO_meth_set_read(created, [](BIO* bio, char* output, int capacity) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->unread_input_;
      const size_t size_bytes = input.copy(output, capacity);
      input.remove_prefix(size_bytes);
      BIO_set_retry_read(bio);
      return size_bytes == 0 ? -1 : static_cast<int>(size_bytes);
    });
    BIO_meth_set_write(created, [](BIO* bio, const char* data, int size_bytes) {
      static_cast<TlsSession*>(BIO_get_data(bio))->output_->append(data, size_bytes);
      return size_bytes;
    });
    BIO_meth_set_ctrl(created,
                      [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return created;
  }();
  BIO* bio = BIO_new(method);
  BATON_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  return bio;
}

TlsSession::TlsSession(bool is_server) : ssl_(SSL_new(get_context())), input_(kInputBytes, '\0') {
  BATON_CHECK(ssl_ != nullptr);
  SSL_set_app_data(ssl_, this);
  BIO* bio = make_bio();
  SSL_set_bio(ssl_, bio, bio);
  is_server ? SSL_set_accept_state(ssl_) : SSL_set_connect_state(ssl_);
}

TlsSession::TlsSession(Credential client_credential) : TlsSession(/*is_server=*/false) {
  client_credential_ = std::move(client_credential);
  // No authority is trusted, so a server that answers with a certificate instead of the key is refused.
  SSL_set_verify(ssl_, SSL_VERIFY_PEER, nullptr);
  SSL_do_handshake(ssl_);
}

TlsSession::TlsSession(ClusterSecret server_secret) : TlsSession(/*is_server=*/true) {
  server_secret_ = std::move(server_secret);
}

TlsSession::TlsSession(std::vector<Credential> accepted_credentials) : TlsSession(/*is_server=*/true) {
  accepted_credentials_ = std::move(accepted_credentials);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

bool TlsSession::is_established() const { return SSL_is_init_finished(ssl_) == 1; }

std::span<char> TlsSession::prepare_input() { return input_; }

Status TlsSession::check_result(int result) const {
  if (result > 0 || SSL_get_error(ssl_, result) == SSL_ERROR_WANT_READ) return OkStatus();
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return make_error(is_established() ? StatusCode::kUnavailable : StatusCode::kUnauthenticated,
                    "TLS failed ({}); both ends need the same cluster secret, and {}",
                    reason != nullptr ? reason : "closed", kRequiredPeerVersion);
}

Status TlsSession::commit_input(size_t size_bytes, FrameReader& reader) {
  unread_input_ = {input_.data(), size_bytes};
  ERR_clear_error();
  while (true) {
    const std::span<char> space = reader.prepare();
    const int result = SSL_read(ssl_, space.data(), static_cast<int>(space.size()));
    if (result <= 0) {
      Status status = check_result(result);
      if (absl::IsUnauthenticated(status)) RETURN_IF_ERROR(check_refusal({input_.data(), size_bytes}));
      return status;
    }
    reader.commit(result);
  }
}

Status TlsSession::encrypt(std::string& plaintext, std::string& output) {
  output += handshake_output_;
  handshake_output_.clear();
  if (plaintext.empty() || !is_established()) return OkStatus();
  size_t written_bytes = 0;
  output_ = &output;
  const int result = SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &written_bytes);
  output_ = &handshake_output_;
  plaintext.clear();
  return check_result(result);
}

}  // namespace baton::rpc
