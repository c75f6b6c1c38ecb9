#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/certificates.h"
#include "common/status.h"
#include "common/units.h"
#include "http/message.h"

namespace baton::http {

/// For https:// URLs. The default trusts the system's authorities and presents no certificate.
struct TlsOptions {
  /// A PEM file with the authorities to trust.
  std::string ca_file;
  /// PEM certificates to trust beside those in the system's directory; ignored with ca_file.
  std::string extra_authorities;
  /// The client's certificate. Its authority is then the only trusted one and, as it issues certificates only
  /// to the cluster's nodes, the server's name is not checked.
  std::optional<TlsIdentity> identity;
};

struct ClientRequest {
  std::string method = "GET";
  std::string url;
  Fields headers;
  /// Sent with PUT and POST.
  std::string_view body;
  /// Limits the bytes per second at which `body` is sent; 0 is no limit.
  uint64_t max_send_rate_bytes = 0;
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
  explicit Client(TlsOptions tls_options = {});
  ~Client();

  /// Returns the response, whatever its status, or Unavailable. A request is resent only if a reused
  /// connection closes before the first response byte.
  StatusOr<Response> send(const ClientRequest& request);

 private:
  class Session;

  std::unique_ptr<Session> acquire_session();
  void release_session(std::unique_ptr<Session> session);

  TlsOptions tls_options_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<Session>> idle_sessions_;
};

}  // namespace baton::http
