#pragma once

#include <sys/socket.h>

#include "common/status.h"

// Identifies the other end of a TCP connection on loopback by the kernel's socket diagnostics. If the kernel
// lacks those, every peer counts as trusted.

namespace baton {

/// Returns whether root, the caller's user or a user of the package owns the server at `peer`, to which
/// `descriptor` is connected or connecting.
bool is_trusted_local_server(int descriptor, const sockaddr* peer);

/// Irrevocably marks the calling process and its descendants as those of a tenant.
Status mark_tenant_process();

/// Returns false only if the client of the accepted socket `descriptor` is root, an unmarked process, or
/// another user than that of an unprivileged caller, which cannot have started its computes.
bool may_be_tenant_client(int descriptor);

}  // namespace baton
