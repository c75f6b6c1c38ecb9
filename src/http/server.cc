#include "http/server.h"

#include <absl/strings/ascii.h>
#include <absl/time/clock.h>
#include <sys/socket.h>

#include <array>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "common/file.h"
#include "http/url.h"
#include "rpc/server.h"

namespace baton::http {
namespace {

namespace beast = boost::beast::http;
using HeaderParser = beast::request_parser<beast::empty_body>;

constexpr uint32_t kMaxHeaderBytes = 16 * kKiB;
constexpr std::string_view kOverloadResponse =
    "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";

struct Server {
  ServerLimits limits;
  Handler handler;
  ServerTls tls;
  std::atomic<size_t> connection_count = 0;
};

StatusOr<ServerRequest> convert_request(const HeaderParser& parser) {
  ServerRequest request{.method = std::string(parser.get().method_string()),
                        .content_length = parser.content_length().value_or(0)};
  const std::string target(parser.get().target());
  const size_t separator = target.find('?');
  ASSIGN_OR_RETURN(request.path, decode_percent(target.substr(0, separator)));
  if (separator != std::string::npos) {
    ASSIGN_OR_RETURN(request.query, decode_query(target.substr(separator + 1)));
  }
  for (const auto& field : parser.get()) {
    std::string& value = request.headers[absl::AsciiStrToLower(std::string(field.name_string()))];
    value += (value.empty() ? "" : ",") + std::string(field.value());
  }
  return request;
}

class Connection : public Exchange {
 public:
  Connection(FileDescriptor socket, const Server& server) : stream_(std::move(socket)), server_(server) {}

  void serve_requests() {
    if (server_.tls.context && !stream_.accept_optional_tls(server_.tls.context, get_deadline())) return;
    needs_tls_ = stream_.is_remote_plaintext() && !server_.tls.allows_unencrypted;
    while (read_header()) {
      is_reusable_ = false;
      server_.handler(*this);
      if (!is_reusable_) return;
    }
  }

  [[nodiscard]] const ServerRequest& get_request() const override { return request_; }

  Status read_body(std::span<char> output) override {
    BATON_CHECK(output.size() <= unread_body_bytes_);
    if (std::exchange(expects_continue_, false)) send_bytes("HTTP/1.1 100 Continue\r\n\r\n");
    unread_body_bytes_ -= output.size();
    const size_t buffered_bytes = input_.copy(output.data(), output.size());
    input_.erase(0, buffered_bytes);
    for (output = output.subspan(buffered_bytes); !output.empty();) {
      const size_t size = stream_.read(output, get_deadline());
      if (size == 0) {
        close_connection();
        return absl::UnavailableError("the request body is shorter than its Content-Length");
      }
      output = output.subspan(size);
    }
    return OkStatus();
  }

  void send_response(const Response& response) override {
    discard_body();
    const std::string header = render_header(response, response.body.size());
    send_bytes(request_.method == "HEAD" ? header : header + response.body);
    is_reusable_ = should_keep_alive_;
  }

  void send_file_response(const Response& response, FileRange body) override {
    discard_body();
    const uint64_t content_length = body.size_bytes;
    if (request_.method == "HEAD") body.size_bytes = 0;
    if (!stream_.write_file(render_header(response, content_length), body, server_.limits.idle_timeout))
      return;
    is_reusable_ = should_keep_alive_;
  }

  [[nodiscard]] int get_descriptor() const override { return stream_.get_descriptor(); }

  void close_connection() override {
    stream_.shut_down();
    should_keep_alive_ = is_reusable_ = false;
    unread_body_bytes_ = 0;
  }

 private:
  [[nodiscard]] TimePoint get_deadline() const { return Clock::now() + server_.limits.idle_timeout; }

  /// Returns false if the connection has to close.
  bool read_header() {
    request_ = {};
    HeaderParser parser;
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(server_.limits.max_body_bytes);
    const TimePoint deadline = get_deadline();
    while (!parser.is_header_done()) {
      boost::system::error_code error = beast::error::need_more;
      if (!input_.empty()) input_.erase(0, parser.put(asio::buffer(input_), error));
      if (error == beast::error::need_more) {
        if (!receive_input(deadline)) return false;
      } else if (error == beast::error::body_limit) {
        return reject_request(413, fmt::format("the body exceeds {} bytes", server_.limits.max_body_bytes));
      } else if (error) {
        return reject_request(400, error.message());
      }
    }
    if (parser.chunked()) return reject_request(411, "a request body needs a Content-Length");
    StatusOr<ServerRequest> request = convert_request(parser);
    if (!request.ok()) return reject_request(400, std::string(request.status().message()));
    request_ = *std::move(request);
    unread_body_bytes_ = request_.content_length;
    expects_continue_ = request_.headers.contains("expect") && unread_body_bytes_ > 0;
    should_keep_alive_ = parser.get().keep_alive();
    return !needs_tls_ || reject_request(400, "this listener requires https:// off loopback");
  }

  bool receive_input(TimePoint deadline) {
    std::array<char, kMaxHeaderBytes> buffer;
    const size_t size = stream_.read(buffer, deadline);
    input_.append(buffer.data(), size);
    return size > 0;
  }

  bool reject_request(int status, const std::string& cause) {
    should_keep_alive_ = false;
    const nlohmann::json body = {{"error", {{"code", "invalid_argument"}, {"message", cause}}}};
    send_response({status,
                   {{"content-type", "application/json"}},
                   body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)});
    // A client that is still sending would get a reset instead of the response.
    const TimePoint deadline = Clock::now() + 1s;
    while (Clock::now() < deadline && receive_input(deadline)) input_.clear();
    return false;
  }

  /// Closing a socket with unread input would reset the connection and lose the response.
  void discard_body() {
    if (expects_continue_) should_keep_alive_ = false;
    std::string buffer(std::min(unread_body_bytes_, 256 * kKiB), '\0');
    while (!expects_continue_ && unread_body_bytes_ > 0) {
      read_body({buffer.data(), std::min<size_t>(buffer.size(), unread_body_bytes_)}).IgnoreError();
    }
  }

  [[nodiscard]] std::string render_header(const Response& response, uint64_t content_length) const {
    Fields headers = response.headers;
    if (response.status != 204) headers.emplace("content-length", std::to_string(content_length));
    headers.emplace("date", absl::FormatTime("%a, %d %b %Y %H:%M:%S GMT", absl::Now(), absl::UTCTimeZone()));
    if (!should_keep_alive_) headers["connection"] = "close";
    const std::string reason(beast::obsolete_reason(beast::int_to_status(response.status)));
    std::string text = fmt::format("HTTP/1.1 {} {}\r\n", response.status, reason);
    for (const auto& [name, value] : headers) text += fmt::format("{}: {}\r\n", name, value);
    return text + "\r\n";
  }

  void send_bytes(std::string_view bytes) {
    if (!stream_.write(bytes, server_.limits.idle_timeout)) close_connection();
  }

  Stream stream_;
  const Server& server_;
  /// Received bytes that no request has consumed.
  std::string input_;
  ServerRequest request_;
  uint64_t unread_body_bytes_ = 0;
  bool needs_tls_ = false;
  bool expects_continue_ = false;
  bool should_keep_alive_ = false;
  /// Whether a complete response was sent and another request may follow.
  bool is_reusable_ = false;
};

void start_connection(const std::shared_ptr<Server>& server, FileDescriptor socket) {
  if (server->connection_count >= server->limits.max_connection_count) {
    send(socket.get(), kOverloadResponse.data(), kOverloadResponse.size(), MSG_DONTWAIT);
    return;
  }
  ++server->connection_count;
  std::thread([server, socket = std::move(socket)]() mutable {
    Connection(std::move(socket), *server).serve_requests();
    --server->connection_count;
  }).detach();
}

}  // namespace

void start_server(asio::ip::tcp::acceptor listener, ServerLimits limits, Handler handler, ServerTls tls) {
  // Neither sendfile nor OpenSSL has MSG_NOSIGNAL.
  std::signal(SIGPIPE, SIG_IGN);
  const Executor executor = listener.get_executor();
  const auto server = std::make_shared<Server>(limits, std::move(handler), std::move(tls));
  spawn(executor, rpc::accept_sockets(std::make_shared<asio::ip::tcp::acceptor>(std::move(listener)),
                                      {executor}, [server](asio::ip::tcp::socket socket) {
                                        start_connection(server, FileDescriptor(socket.release()));
                                      }));
}

}  // namespace baton::http
