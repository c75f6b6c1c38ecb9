#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "common/units.h"
#include "http/message.h"

namespace baton::http {

/// Paths of PEM files for https:// URLs. Empty values select the system's CAs and no client certificate.
struct TlsFiles {
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

struct ClientRequest {
  std::string method = "GET";
  std::string url;
  Fields headers;
  /// Sent with PUT and POST.
  std::string_view body;
  /// The request fails once no byte has been sent or received for this long.
  Duration idle_timeout = 10s;
  /// If no response has begun after this long, a copy is sent on another connection and the first
  /// complete response wins. Only for requests without side effects.
  Duration hedge_delay = Duration::max();
  /// If set, receives the response body in pieces, instead of Response::body.
  std::function<void(std::string_view)> handle_body;
  /// If set, is called at least every 100 ms; true ends the request with Cancelled.
  std::function<bool()> should_stop;
};

/// A blocking, thread-safe HTTP/1.1 client that reuses connections and ignores proxy variables.
class Client {
 public:
  explicit Client(TlsFiles tls_files = {});
  ~Client();

  /// Returns the response, whatever its status, or Unavailable. A request is resent only if a reused
  /// connection closes before the first response byte.
  StatusOr<Response> send(const ClientRequest& request);

 private:
  class Session;

  std::unique_ptr<Session> acquire_session();
  void release_session(std::unique_ptr<Session> session);

  TlsFiles tls_files_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Session>> idle_sessions_;
};

}  // namespace baton::http
