#pragma once

#include <optional>

#include "common/address.h"
#include "common/file.h"

// A server that is reachable on loopback also listens on an abstract Unix socket, named after its address,
// where a message costs less (journal/main-job-speed.md). Like a loopback port, such a socket is reachable
// by every process of its network namespace and disappears with its server. All sockets are non-blocking.

namespace baton {

/// Returns nullopt if the caller has to use TCP.
std::optional<FileDescriptor> connect_local_socket(const HostPort& address);

/// Returns a closed descriptor if the server's TCP `listen_address` is not reachable on loopback.
StatusOr<FileDescriptor> listen_on_local_socket(const HostPort& listen_address);

}  // namespace baton
