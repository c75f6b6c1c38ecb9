#pragma once

#include <functional>
#include <string>

#include "link/codec.h"
#include "runtime/async.h"

// The agent's commands to a compute's gateway. Each one uses a link of its own.

namespace baton::agent {

struct GatewayAddress {
  /// host:port of the compute's PostgreSQL listener.
  std::string address;
  /// ClusterSecret::get_proxy_token of the compute.
  std::string token;
};

/// Returns once the compute has handed its sessions over to their proxies and executes no further request.
/// Long transactions that are still open after `timeout` are interrupted if `is_forced`, and short ones after
/// 1.5 times `timeout`. Otherwise the drain is abandoned with Aborted. After any other error the compute may
/// have handed over.
/// The drain ends with the flush of all commits, which is awaited for as long as `should_extend_wait` holds.
Task<Status> drain_sessions(GatewayAddress gateway, Duration timeout, bool is_forced,
                            std::function<bool()> should_extend_wait = nullptr, bool is_suspension = false);
/// Makes the compute accept sessions again, when no successor follows a drain.
Task<Status> resume_sessions(GatewayAddress gateway);
Task<StatusOr<proto::link::GatewayStatus>> get_gateway_status(GatewayAddress gateway);

}  // namespace baton::agent
