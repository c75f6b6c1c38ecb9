#pragma once

#include "common/ids.h"
#include "common/units.h"
#include "protocol/keeper.pb.h"

namespace baton::compute {

/// Installs the hooks that throttle writers. Call it from _PG_init.
void init_backpressure();

/// Sets the limits for all writers. Only the proposer calls it.
void update_backpressure(Lsn commit_lsn, const proto::LogPressure& pressure, TimePoint now);

/// Raises 53100 if the log quota is exhausted.
void check_log_quota();

/// Returns whether a bulk transaction has written within kVerdictLifetime. Only the proposer calls it.
bool has_recent_bulk_write(TimePoint now);

}  // namespace baton::compute
