#include "proxy/transport.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>

#include "common/units.h"

namespace baton::proxy {
namespace {

using StopReason = rpc::TlsConnection::StopReason;

constexpr int kKeepaliveProbeCount = 3;
/// PostgreSQL's own maximum. libpq may read only this much of a larger record, and an asynchronous client
/// then waits on its socket for bytes that OpenSSL has already buffered.
constexpr long kMaxTlsRecordBytes = 8192;
constexpr size_t kMaxBatchBytes = 15 * kMaxTlsRecordBytes;

Status make_tls_error(std::string_view operation, const std::filesystem::path& path) {
  std::array<char, 256> cause{};
  ERR_error_string_n(ERR_get_error(), cause.data(), cause.size());
  ERR_clear_error();
  return make_error(StatusCode::kInvalidArgument, "cannot load {} {}: {}", operation, path.string(),
                    cause.data());
}

/// PostgreSQL and libpq require this protocol name for TLS without a preceding request.
constexpr unsigned char kProtocols[] = "\x0Apostgresql";

int select_application_protocol(SSL*, const unsigned char** output, unsigned char* output_size,
                                const unsigned char* offered, unsigned offered_size, void*) {
  const int result = SSL_select_next_proto(const_cast<unsigned char**>(output), output_size, kProtocols,
                                           sizeof(kProtocols) - 1, offered, offered_size);
  return result == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

TlsContext make_postgres_context() {
  TlsContext context = rpc::make_tls_context();
  SSL_CTX_set_max_send_fragment(context.get(), kMaxTlsRecordBytes);
  return context;
}

void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof(value));
}

}  // namespace

StatusOr<TlsContext> load_tls_context(const std::filesystem::path& certificate_file,
                                      const std::filesystem::path& key_file) {
  TlsContext context = make_postgres_context();
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1) {
    return make_tls_error("tls_certificate_file", certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_tls_error("tls_key_file", key_file);
  }
  SSL_CTX_set_alpn_select_cb(context.get(), select_application_protocol, nullptr);
  return context;
}

const TlsContext& get_compute_tls_context() {
  static const TlsContext context = [] {
    TlsContext created = make_postgres_context();
    BATON_CHECK(SSL_CTX_set_min_proto_version(created.get(), TLS1_3_VERSION) == 1 &&
                SSL_CTX_set_alpn_protos(created.get(), kProtocols, sizeof(kProtocols) - 1) == 0);
    return created;
  }();
  return context;
}

// TCP_USER_TIMEOUT is not set: it would also end a healthy peer that does not read for a while.
void enable_keepalive(int socket, int idle_seconds) {
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, idle_seconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, idle_seconds / 2);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
}

Transport::Transport(FileDescriptor socket, int keepalive_idle_seconds) : socket_(std::move(socket)) {
  set_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  enable_keepalive(socket_.get(), keepalive_idle_seconds);
}

void Transport::handle_events(uint32_t events) {
  has_peer_closed_ |= (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
  has_failed_ |= (events & EPOLLERR) != 0;
  is_readable_ |= (events & EPOLLIN) != 0 || has_peer_closed_;
  is_writable_ |= (events & EPOLLOUT) != 0;
}

size_t Transport::read_socket(std::span<char> output) {
  if (!is_readable_ || has_socket_ended_) return 0;
  const ssize_t result = recv(socket_.get(), output.data(), output.size(), MSG_DONTWAIT);
  if (result > 0) {
    is_readable_ = static_cast<size_t>(result) == output.size() || has_peer_closed_;
    return result;
  }
  is_readable_ = false;
  has_socket_ended_ = result == 0 || errno != EAGAIN;
  has_failed_ |= result < 0 && errno != EAGAIN;
  return 0;
}

size_t Transport::write_socket(std::string_view data) {
  if (batch_plaintext_bytes_ == 0) return send_bytes(data);
  batch_records_.append(data);
  return data.size();
}

size_t Transport::send_bytes(std::string_view data) {
  if (!is_writable_ || has_failed_) return 0;
  const ssize_t result = send(socket_.get(), data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  is_writable_ = result == static_cast<ssize_t>(data.size());
  has_failed_ = result < 0 && errno != EAGAIN;
  return result < 0 ? 0 : result;
}

size_t Transport::read(std::span<char> output) {
  if (!can_read()) return 0;
  if (tls_ == nullptr) {
    const size_t size_bytes = read_socket(output);
    has_input_ended_ = has_socket_ended_;
    return size_bytes;
  }
  size_t total_bytes = 0;
  do {
    const size_t size_bytes = tls_->read(output.subspan(total_bytes));
    if (size_bytes == 0) {
      has_input_ended_ = !check_tls_retry();
      has_buffered_input_ = false;
      break;
    }
    total_bytes += size_bytes;
    has_buffered_input_ = tls_->has_buffered_input();
  } while (can_read() && total_bytes < output.size());
  return total_bytes;
}

size_t Transport::write(std::string_view data) {
  if (tls_ == nullptr) return write_socket(data);
  size_t total_bytes = 0;
  while (is_writable_ && !has_failed_ && total_bytes < data.size()) {
    if (batch_plaintext_bytes_ > 0 || data.size() - total_bytes > kMaxTlsRecordBytes) {
      total_bytes += write_record_batch(data.substr(total_bytes));
      continue;
    }
    const size_t size_bytes = tls_->write(data.substr(total_bytes));
    if (size_bytes == 0) {
      has_failed_ |= !check_tls_retry();
      break;
    }
    total_bytes += size_bytes;
  }
  return total_bytes;
}

size_t Transport::write_record_batch(std::string_view data) {
  if (batch_plaintext_bytes_ == 0) {
    data = data.substr(0, kMaxBatchBytes);
    batch_plaintext_bytes_ = data.size();
    batch_records_.reserve(data.size() + kKiB);
    while (!data.empty() && !has_failed_) {
      const size_t size_bytes = tls_->write(data);
      has_failed_ = size_bytes == 0;
      data.remove_prefix(size_bytes);
    }
  }
  batch_records_.erase(0, send_bytes(batch_records_));
  if (!batch_records_.empty() || has_failed_) return 0;
  batch_records_.shrink_to_fit();
  return std::exchange(batch_plaintext_bytes_, 0);
}

bool Transport::check_tls_retry() {
  const StopReason reason = tls_->get_stop_reason();
  if (reason == StopReason::kNeedsOutput) return !has_failed_;
  if (reason == StopReason::kNeedsInput) return !has_socket_ended_;
  has_failed_ |= reason == StopReason::kFailed;
  return false;
}

void Transport::shutdown_output() {
  if (tls_ != nullptr && !has_failed_) tls_->send_close_alert();
  shutdown(socket_.get(), SHUT_WR);
}

void Transport::start_tls(const TlsContext& context, bool is_server) {
  tls_ = std::make_unique<rpc::TlsConnection>(context, is_server, static_cast<Socket&>(*this));
}

Transport::TlsProgress Transport::advance_handshake() {
  if (tls_->advance_handshake()) {
    has_buffered_input_ = tls_->has_buffered_input();
    return TlsProgress::kComplete;
  }
  if (!check_tls_retry()) return TlsProgress::kFailed;
  return tls_->get_stop_reason() == StopReason::kNeedsInput ? TlsProgress::kNeedsInput
                                                            : TlsProgress::kNeedsOutput;
}

std::string Transport::get_peer_public_key() const {
  const X509* certificate = SSL_get0_peer_certificate(get_tls());
  const ASN1_BIT_STRING* key = certificate == nullptr ? nullptr : X509_get0_pubkey_bitstr(certificate);
  if (key == nullptr || EVP_PKEY_get_id(X509_get0_pubkey(certificate)) != EVP_PKEY_ED25519) return {};
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(key)),
          static_cast<size_t>(ASN1_STRING_length(key))};
}

std::string Transport::get_channel_binding() const {
  if (tls_ == nullptr) return {};
  X509* certificate = SSL_get_certificate(get_tls());
  int algorithm = NID_undef;
  X509_get_signature_info(certificate, &algorithm, nullptr, nullptr, nullptr);
  const EVP_MD* digest =
      algorithm == NID_md5 || algorithm == NID_sha1 ? EVP_sha256() : EVP_get_digestbynid(algorithm);
  std::array<unsigned char, EVP_MAX_MD_SIZE> hash{};
  unsigned size_bytes = 0;
  if (digest == nullptr || X509_digest(certificate, digest, hash.data(), &size_bytes) != 1) return {};
  return {hash.begin(), hash.begin() + size_bytes};
}

}  // namespace baton::proxy
