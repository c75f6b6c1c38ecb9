#pragma once

#include "controller/cluster.h"

namespace baton::controller {

/// Returns the inherited_verifiers for a timeline that continues `tenant` from an earlier point. They are
/// empty if neither a primary nor the log of a suspended tenant has them; the passwords of that point then
/// apply.
Task<proto::LoginVerifiers> read_current_passwords(Cluster* cluster, proto::TenantRecord tenant);

}  // namespace baton::controller
