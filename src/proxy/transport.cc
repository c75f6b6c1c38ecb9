#include "proxy/transport.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <ctime>

#include "runtime/metrics.h"

namespace baton::proxy {
namespace {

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

TlsContext make_tls_context() {
  TlsContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  BATON_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(),
                      SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(context.get(), SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  SSL_CTX_set_max_send_fragment(context.get(), kMaxTlsRecordBytes);
  // PostgreSQL offers only P-256. A client that prefers P-384 would cost 3 ms of CPU time per handshake.
  BATON_CHECK(SSL_CTX_set1_groups_list(context.get(), "X25519:P-256") == 1);
  // PostgreSQL clients do not resume sessions.
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  // Reads a record's header and body with one system call.
  SSL_CTX_set_read_ahead(context.get(), 1);
  return context;
}

void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof(value));
}

}  // namespace

StatusOr<TlsContext> load_tls_context(const std::filesystem::path& certificate_file,
                                      const std::filesystem::path& key_file) {
  TlsContext context = make_tls_context();
  if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_file.c_str()) != 1) {
    return make_tls_error("tls_certificate_file", certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), key_file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    return make_tls_error("tls_key_file", key_file);
  }
  std::tm expiry_time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(SSL_CTX_get0_certificate(context.get())), &expiry_time);
  metrics::get_gauge("baton_proxy_certificate_expiry_seconds",
                     "The Unix time at which tls_certificate_file expires")
      .Set(static_cast<double>(timegm(&expiry_time)));
  SSL_CTX_set_alpn_select_cb(context.get(), select_application_protocol, nullptr);
  return context;
}

const TlsContext& get_compute_tls_context() {
  static const TlsContext context = [] {
    TlsContext created = make_tls_context();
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

Transport::Transport(FileDescriptor socket, int keepalive_idle_seconds)
    : socket_(std::move(socket)),
      silence_timeout_(1s * (keepalive_idle_seconds + kKeepaliveProbeCount * (keepalive_idle_seconds / 2))) {
  set_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  enable_keepalive(socket_.get(), keepalive_idle_seconds);
}

bool Transport::detect_vanished_peer(Duration elapsed) {
  next_check_delay_ -= elapsed;
  if (next_check_delay_ > Duration::zero()) return false;
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  const Duration silence = 1ms * std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv);
  next_check_delay_ = silence_timeout_ - silence;
  // A peer that does not read answers window probes, which can be 120 s apart. One of them may be lost.
  if (silence < silence_timeout_ || (info.tcpi_retransmits == 0 && info.tcpi_probes < 2)) return false;
  has_failed_ = has_socket_ended_ = has_input_ended_ = true;
  return true;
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
    size_t size_bytes = 0;
    const int result =
        SSL_read_ex(tls_.get(), &output[total_bytes], output.size() - total_bytes, &size_bytes);
    if (result != 1) {
      has_input_ended_ = !check_tls_retry(result);
      has_buffered_input_ = false;
      break;
    }
    total_bytes += size_bytes;
    has_buffered_input_ = SSL_has_pending(tls_.get()) == 1;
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
    size_t size_bytes = 0;
    const int result = SSL_write_ex(tls_.get(), &data[total_bytes], data.size() - total_bytes, &size_bytes);
    if (result != 1) {
      has_failed_ |= !check_tls_retry(result);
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
      size_t size_bytes = 0;
      has_failed_ = SSL_write_ex(tls_.get(), data.data(), data.size(), &size_bytes) != 1;
      if (has_failed_) ERR_clear_error();
      data.remove_prefix(size_bytes);
    }
  }
  batch_records_.erase(0, send_bytes(batch_records_));
  if (!batch_records_.empty() || has_failed_) return 0;
  batch_records_.shrink_to_fit();
  return std::exchange(batch_plaintext_bytes_, 0);
}

bool Transport::check_tls_retry(int result) {
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_WRITE) return !has_failed_;
  if (error == SSL_ERROR_WANT_READ) return !has_socket_ended_;
  has_failed_ |= error != SSL_ERROR_ZERO_RETURN;
  ERR_clear_error();
  return false;
}

void Transport::shutdown_output() {
  if (tls_ != nullptr && !has_failed_ && SSL_shutdown(tls_.get()) < 0) ERR_clear_error();
  shutdown(socket_.get(), SHUT_WR);
}

/// OpenSSL does its I/O through read_socket and write_socket, so it too avoids calls that cannot succeed.
const BIO_METHOD* Transport::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "baton transport");
    BIO_meth_set_read_ex(result, [](BIO* bio, char* output, size_t capacity, size_t* size_bytes) -> int {
      *size_bytes = static_cast<Transport*>(BIO_get_data(bio))->read_socket({output, capacity});
      BIO_clear_retry_flags(bio);
      if (*size_bytes == 0) BIO_set_retry_read(bio);
      return *size_bytes > 0;
    });
    BIO_meth_set_write_ex(
        result, [](BIO* bio, const char* data, size_t data_bytes, size_t* size_bytes) -> int {
          *size_bytes = static_cast<Transport*>(BIO_get_data(bio))->write_socket({data, data_bytes});
          BIO_clear_retry_flags(bio);
          if (*size_bytes == 0) BIO_set_retry_write(bio);
          return *size_bytes > 0;
        });
    BIO_meth_set_ctrl(result,
                      [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return result;
  }();
  return method;
}

void Transport::start_tls(const TlsContext& context, bool is_server) {
  tls_.reset(SSL_new(context.get()));
  BIO* bio = BIO_new(get_bio_method());
  BATON_CHECK(tls_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(tls_.get(), bio, bio);
  is_server ? SSL_set_accept_state(tls_.get()) : SSL_set_connect_state(tls_.get());
}

Transport::TlsProgress Transport::advance_handshake() {
  const int result = SSL_do_handshake(tls_.get());
  if (result == 1) {
    has_buffered_input_ = SSL_has_pending(tls_.get()) == 1;
    return TlsProgress::kComplete;
  }
  if (!check_tls_retry(result)) return TlsProgress::kFailed;
  return SSL_want_read(tls_.get()) ? TlsProgress::kNeedsInput : TlsProgress::kNeedsOutput;
}

std::string Transport::get_peer_public_key() const {
  const X509* certificate = SSL_get0_peer_certificate(tls_.get());
  const ASN1_BIT_STRING* key = certificate == nullptr ? nullptr : X509_get0_pubkey_bitstr(certificate);
  if (key == nullptr || EVP_PKEY_get_id(X509_get0_pubkey(certificate)) != EVP_PKEY_ED25519) return {};
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(key)),
          static_cast<size_t>(ASN1_STRING_length(key))};
}

std::string Transport::get_channel_binding() const {
  if (tls_ == nullptr) return {};
  X509* certificate = SSL_get_certificate(tls_.get());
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
