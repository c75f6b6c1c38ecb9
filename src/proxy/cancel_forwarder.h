#pragma once

#include "node/node.h"
#include "proxy/session_registry.h"

namespace baton::proxy {

/// Delivers cancel requests. Clients hold the backend's real process id and secret key, so a request only
/// has to reach the right compute. It belongs to the main event loop.
class CancelForwarder {
 public:
  /// Registers the handler for requests from other proxies.
  CancelForwarder(node::Node& node, const SessionRegistry& registry);
  CancelForwarder(const CancelForwarder&) = delete;

  /// Returns once the compute has processed the request. A key that this proxy does not know goes to
  /// the other proxies, because a load balancer may have sent the session there.
  Task<> cancel_query(uint64_t cancel_key);

 private:
  Task<StatusOr<proto::Empty>> cancel_local_query(uint64_t cancel_key);

  node::Node& node_;
  const SessionRegistry& registry_;
};

}  // namespace baton::proxy
