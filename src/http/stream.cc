#include "http/stream.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/context.hpp>

namespace baton::http {
namespace {

constexpr char kTlsHandshakeRecordType = 22;
/// Bounds the argument of one OpenSSL call, and the buffer for a file's content.
constexpr size_t kPieceBytes = 256 * kKiB;

}  // namespace

StatusOr<TlsContext> make_tls_context(const TlsIdentity& identity) {
  namespace ssl = boost::asio::ssl;
  const auto owner = std::make_shared<ssl::context>(ssl::context::tls_server);
  try {
    owner->use_certificate_chain(boost::asio::buffer(identity.certificate));
    owner->use_private_key(boost::asio::buffer(identity.private_key), ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    return make_error(StatusCode::kInvalidArgument, "invalid certificate or key: {}", error.code().message());
  }
  SSL_CTX* context = owner->native_handle();
  if (SSL_CTX_check_private_key(context) != 1)
    return absl::InvalidArgumentError("the key does not belong to the certificate");
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE);
  SSL_CTX_set_read_ahead(context, 1);
  return TlsContext(owner, context);
}

Stream::Stream(FileDescriptor socket) : socket_(std::move(socket)) {
  const int enabled = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  fcntl(socket_.get(), F_SETFL, O_NONBLOCK);
}

Stream::~Stream() {
  if (tls_ != nullptr && !has_failed_) SSL_shutdown(tls_);
  SSL_free(tls_);
}

size_t Stream::complete_operation(short socket_event, TimePoint deadline, const auto& operation) {
  while (!has_failed_ && Clock::now() < deadline) {
    ERR_clear_error();
    const ssize_t result = operation();
    if (result > 0) return result;
    if (tls_ != nullptr) {
      const int error = SSL_get_error(tls_, static_cast<int>(result));
      if (error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) break;
      socket_event = error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT;
    } else if (result == 0 || (errno != EAGAIN && errno != EINTR)) {
      break;
    }
    pollfd request = {.fd = socket_.get(), .events = socket_event};
    poll(&request, 1, static_cast<int>(std::max<int64_t>(to_milliseconds(deadline - Clock::now()), 1)));
  }
  has_failed_ = true;
  return 0;
}

bool Stream::accept_optional_tls(const TlsContext& context, TimePoint deadline) {
  char first_byte = 0;
  if (complete_operation(POLLIN, deadline, [&] { return recv(socket_.get(), &first_byte, 1, MSG_PEEK); }) ==
      0)
    return false;
  if (first_byte != kTlsHandshakeRecordType) return true;
  tls_ = SSL_new(context.get());
  BATON_CHECK(tls_ != nullptr && SSL_set_fd(tls_, socket_.get()) == 1);
  return complete_operation(POLLIN, deadline, [&] { return SSL_accept(tls_); }) > 0;
}

bool Stream::is_remote_plaintext() const {
  if (tls_ != nullptr) return false;
  namespace ip = boost::asio::ip;
  ip::tcp::endpoint peer;
  socklen_t size_bytes = peer.capacity();
  if (getpeername(socket_.get(), peer.data(), &size_bytes) != 0) return true;
  const ip::address address = peer.address();
  if (address.is_v6() && address.to_v6().is_v4_mapped())
    return !ip::make_address_v4(ip::v4_mapped, address.to_v6()).is_loopback();
  return !address.is_loopback();
}

size_t Stream::read(std::span<char> output, TimePoint deadline) {
  return complete_operation(POLLIN, deadline, [&]() -> ssize_t {
    if (tls_ == nullptr) return recv(socket_.get(), output.data(), output.size(), 0);
    return SSL_read(tls_, output.data(), static_cast<int>(std::min(output.size(), kPieceBytes)));
  });
}

bool Stream::write(std::string_view bytes, Duration idle_timeout, int send_flags) {
  while (!bytes.empty() && !has_failed_) {
    bytes.remove_prefix(complete_operation(POLLOUT, Clock::now() + idle_timeout, [&]() -> ssize_t {
      if (tls_ == nullptr) return send(socket_.get(), bytes.data(), bytes.size(), send_flags);
      return SSL_write(tls_, bytes.data(), static_cast<int>(std::min(bytes.size(), kPieceBytes)));
    }));
  }
  return !has_failed_;
}

bool Stream::write_file(std::string_view prefix, FileRange range, Duration idle_timeout) {
  if (!write(prefix, idle_timeout, range.size_bytes > 0 ? MSG_MORE : 0)) return false;
  if (tls_ != nullptr) return encrypt_file(range, idle_timeout);
  auto offset = static_cast<off_t>(range.offset);
  while (range.size_bytes > 0 && !has_failed_) {
    range.size_bytes -= complete_operation(POLLOUT, Clock::now() + idle_timeout, [&] {
      return sendfile(socket_.get(), range.descriptor, &offset, range.size_bytes);
    });
  }
  return !has_failed_;
}

bool Stream::encrypt_file(FileRange range, Duration idle_timeout) {
  std::string piece;
  for (uint64_t offset = 0; offset < range.size_bytes; offset += piece.size()) {
    piece.resize(std::min(range.size_bytes - offset, kPieceBytes));
    if (!read_at(range.descriptor, piece, range.offset + offset).ok() || !write(piece, idle_timeout))
      return false;
  }
  return true;
}

void Stream::shut_down() {
  has_failed_ = true;
  shutdown(socket_.get(), SHUT_RDWR);
}

}  // namespace baton::http
