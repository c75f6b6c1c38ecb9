#include "http/stream.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/sendfile.h>
#include <sys/socket.h>

#include <boost/asio/ssl/context.hpp>

#include "rpc/tls_session.h"

namespace baton::http {
namespace {

constexpr char kTlsHandshakeRecordType = 22;
/// Bounds the buffer for a file's content.
constexpr size_t kPieceBytes = 256 * kKiB;

}  // namespace

StatusOr<TlsContext> make_tls_context(const TlsIdentity& identity) {
  namespace ssl = boost::asio::ssl;
  TlsContext context = rpc::make_tls_context();
  SSL_CTX_up_ref(context.get());
  ssl::context loader(context.get());
  try {
    loader.use_certificate_chain(boost::asio::buffer(identity.certificate));
    loader.use_private_key(boost::asio::buffer(identity.private_key), ssl::context::pem);
  } catch (const boost::system::system_error& error) {
    return make_error(StatusCode::kInvalidArgument, "invalid certificate or key: {}", error.code().message());
  }
  if (SSL_CTX_check_private_key(context.get()) != 1)
    return absl::InvalidArgumentError("the key does not belong to the certificate");
  return context;
}

Stream::Stream(FileDescriptor socket) : socket_(std::move(socket)) {
  const int enabled = 1;
  setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  fcntl(socket_.get(), F_SETFL, O_NONBLOCK);
}

Stream::~Stream() {
  if (tls_ != nullptr && !has_failed_) tls_->send_close_alert();
}

size_t Stream::check_system_call(ssize_t result) {
  has_failed_ |= result == 0 || (result < 0 && errno != EAGAIN && errno != EINTR);
  return std::max<ssize_t>(result, 0);
}

size_t Stream::read_socket(std::span<char> output) {
  return check_system_call(recv(socket_.get(), output.data(), output.size(), 0));
}

size_t Stream::write_socket(std::string_view data) {
  return check_system_call(send(socket_.get(), data.data(), data.size(), 0));
}

size_t Stream::complete_operation(short socket_event, TimePoint deadline, const auto& operation) {
  using enum rpc::TlsConnection::StopReason;
  while (!has_failed_ && Clock::now() < deadline) {
    if (const size_t result = operation(); result > 0) return result;
    if (tls_ != nullptr) {
      has_failed_ |= tls_->get_stop_reason() == kClosedByPeer || tls_->get_stop_reason() == kFailed;
      socket_event = tls_->get_stop_reason() == kNeedsInput ? POLLIN : POLLOUT;
    }
    if (has_failed_) break;
    pollfd request = {.fd = socket_.get(), .events = socket_event};
    poll(&request, 1, static_cast<int>(std::max<int64_t>(to_milliseconds(deadline - Clock::now()), 1)));
  }
  has_failed_ = true;
  return 0;
}

bool Stream::accept_optional_tls(const TlsContext& context, TimePoint deadline) {
  char first_byte = 0;
  if (complete_operation(POLLIN, deadline, [&] {
        return check_system_call(recv(socket_.get(), &first_byte, 1, MSG_PEEK));
      }) == 0)
    return false;
  if (first_byte != kTlsHandshakeRecordType) return true;
  tls_ = std::make_unique<rpc::TlsConnection>(context, /*is_server=*/true, static_cast<Socket&>(*this));
  return complete_operation(POLLIN, deadline, [&] { return tls_->advance_handshake(); }) > 0;
}

bool Stream::is_remote_plaintext() const {
  sockaddr_storage storage{};
  socklen_t size_bytes = sizeof(storage);
  auto* peer = reinterpret_cast<sockaddr*>(&storage);
  return tls_ == nullptr &&
         (getpeername(socket_.get(), peer, &size_bytes) != 0 || rpc::requires_encryption(peer));
}

size_t Stream::read(std::span<char> output, TimePoint deadline) {
  return complete_operation(POLLIN, deadline,
                            [&] { return tls_ != nullptr ? tls_->read(output) : read_socket(output); });
}

bool Stream::write(std::string_view bytes, Duration idle_timeout, int send_flags) {
  while (!bytes.empty() && !has_failed_) {
    bytes.remove_prefix(complete_operation(POLLOUT, Clock::now() + idle_timeout, [&] {
      if (tls_ != nullptr) return tls_->write(bytes);
      return check_system_call(send(socket_.get(), bytes.data(), bytes.size(), send_flags));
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
      return check_system_call(sendfile(socket_.get(), range.descriptor, &offset, range.size_bytes));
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
