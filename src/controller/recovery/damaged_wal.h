#pragma once

#include "controller/cluster.h"

namespace baton::controller {

/// Returns the first position from `lsn` on whose WAL is committed, but neither uploaded nor intact on any
/// keeper. Returns nullopt if there is none, or if a keeper that may have that WAL does not answer.
Task<std::optional<Lsn>> find_damaged_lsn(Cluster* cluster, proto::TenantRecord tenant, Lsn lsn);

}  // namespace baton::controller
