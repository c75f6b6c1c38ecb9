#pragma once

#include "controller/cluster.h"

namespace baton::controller {

/// Reads some WAL at `lsn` from the keeper at `address`. Returns its size, or 0 if that keeper has none
/// intact.
Task<StatusOr<uint64_t>> measure_intact_wal(Cluster* cluster, std::string address, uint64_t timeline,
                                            Lsn lsn);

/// Returns the first position from `lsn` on whose WAL is committed, but neither uploaded nor intact on any
/// keeper. Returns nullopt if there is none, or if a keeper that may have that WAL does not answer.
Task<std::optional<Lsn>> find_damaged_lsn(Cluster* cluster, proto::TenantRecord tenant, Lsn lsn);

}  // namespace baton::controller
