#pragma once

#include <sys/socket.h>

#include <cstdint>

#include "common/file.h"

// Links and pooled backends both begin as connections to PostgreSQL's listener. Their first bytes tell them
// from ordinary clients.

namespace baton::compute::gateway {

/// Call it from _PG_init.
void init_connection_routing();

/// Makes the postmaster at `address` start the pooled backend of the slot `backend_index`. The result is
/// readable once that process has exited or has failed to start. Does not block.
StatusOr<FileDescriptor> start_backend_process(const sockaddr_storage& address, uint32_t backend_index);

}  // namespace baton::compute::gateway
