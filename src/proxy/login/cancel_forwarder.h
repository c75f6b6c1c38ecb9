#pragma once

#include "node/node.h"
#include "protocol/proxy.pb.h"
#include "proxy/relay/session_registry.h"

namespace baton::proxy {

/// Delivers cancel requests to the relay loop that has the session. It belongs to the main event loop.
class CancelForwarder {
 public:
  /// Registers the handler for requests from other proxies.
  CancelForwarder(node::Node& node, const SessionRegistry& registry);
  CancelForwarder(const CancelForwarder&) = delete;

  /// Returns once the cancellation can no longer affect a later request. A key that this proxy does not know
  /// goes to the other proxies, because a load balancer may have sent the session there.
  Task<> cancel_query(uint64_t cancel_key);

 private:
  Task<Status> forward_request(std::string address, uint64_t cancel_key);
  Task<StatusOr<proto::CancelQueryReply>> handle_request(proto::CancelQueryRequest request);

  node::Node& node_;
  const SessionRegistry& registry_;
};

}  // namespace baton::proxy
