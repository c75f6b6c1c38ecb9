#pragma once

#include <cstdint>

namespace baton::compute {

/// Keeps the row versions that transactions from `full_xmin` on can see; 0 releases them. It never waits
/// for a lock and may therefore do nothing, so the proposer calls it periodically.
void apply_replica_xmin(uint64_t full_xmin);

}  // namespace baton::compute
