#pragma once

#include "controller/cluster.h"

namespace baton::controller {

/// Returns the inherited_verifiers for a timeline that continues `tenant` from an earlier point. They are
/// empty if neither a primary nor the log of a suspended tenant has them; the passwords of that point then
/// apply. With `locks_roles`, which is for a timeline that is about to end, the primary blocks later changes.
Task<proto::LoginVerifiers> read_current_passwords(Cluster* cluster, proto::TenantRecord tenant,
                                                   bool locks_roles = false);

}  // namespace baton::controller
