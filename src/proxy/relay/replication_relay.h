#pragma once

#include <functional>

#include "proxy/async_socket.h"
#include "proxy/login/startup_packet.h"
#include "proxy/relay/link_handle.h"
#include "proxy/relay/session_registry.h"
#include "rpc/credential.h"

// A replication connection has a WAL sender of its own and ends with it. The proxy holds none of its replies,
// because a WAL sender waits for the quorum by itself.

namespace baton::proxy {

/// Returns whether the client asks for a logical WAL sender.
bool requests_logical_replication(const StartupPacket& packet);

/// Connects to `compute` and sends the start-up packet of a client that has been authenticated.
Task<StatusOr<std::unique_ptr<Transport>>> start_wal_sender(ComputeAddress compute, Parameters parameters,
                                                            const rpc::ClusterSecret* secret,
                                                            Deadline deadline);

/// Copies bytes both ways on a new thread, until either side closes or `should_close` returns true.
/// `should_close` runs on the caller's event loop.
Task<> relay_replication(std::unique_ptr<Transport> client, std::unique_ptr<Transport> wal_sender,
                         SessionRegistry* registry, std::function<bool()> should_close);

}  // namespace baton::proxy
