#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <span>
#include <string>

#include "common/status.h"
#include "common/units.h"
#include "http/message.h"
#include "http/stream.h"

namespace baton::http {

struct ServerRequest {
  std::string method;
  /// Percent-decoded, like `query`.
  std::string path;
  Fields query;
  Fields headers;
  uint64_t content_length = 0;
};

/// One request and its response. Methods block. The connection closes if the handler sends no response.
class Exchange {
 public:
  virtual ~Exchange() = default;

  [[nodiscard]] virtual const ServerRequest& get_request() const = 0;
  [[nodiscard]] virtual int get_descriptor() const = 0;
  /// Fills `output` with the next bytes of the body, which must have that many left.
  virtual Status read_body(std::span<char> output) = 0;

  /// The server adds Content-Length unless it is set, and omits the body for HEAD.
  virtual void send_response(const Response& response) = 0;
  /// Sends `body` in place of Response::body; without TLS it is not copied.
  virtual void send_file_response(const Response& response, FileRange body) = 0;
  /// Closes the connection without a response.
  virtual void close_connection() = 0;
};

/// Runs on the connection's own thread, so it may block and runs concurrently with itself.
using Handler = std::function<void(Exchange&)>;

/// Request headers are limited to 16 KiB, and a body needs a Content-Length.
struct ServerLimits {
  /// Further connections are answered with 503.
  size_t max_connection_count = 64;
  uint64_t max_body_bytes = 64 * kKiB;
  /// Limits each socket operation, and the wait for a complete request header.
  Duration idle_timeout = 30s;
};

/// Any peer may use TLS on the listener's one port. Off loopback, a request without it is answered with 400.
struct ServerTls {
  /// Null for a server without TLS.
  TlsContext context;
  bool allows_unencrypted = false;
};

/// Accepts connections on the executor of `listener` (see rpc::open_listener) for as long as that runs.
void start_server(boost::asio::ip::tcp::acceptor listener, ServerLimits limits, Handler handler,
                  ServerTls tls = {});

}  // namespace baton::http
