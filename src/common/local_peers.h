#pragma once

#include "common/status.h"

// Keeps tenants out of the console and metrics of `baton up`, which need no token. It identifies a client on
// loopback by the kernel's socket diagnostics. If the kernel lacks those, every client counts as trusted.

namespace baton {

/// Irrevocably marks the calling process and its descendants as those of a tenant.
Status mark_tenant_process();

/// Returns false only if the client of the accepted socket `descriptor` is root, an unmarked process, or
/// another user than that of an unprivileged caller, which cannot have started its computes.
bool may_be_tenant_client(int descriptor);

}  // namespace baton
