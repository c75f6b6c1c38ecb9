#pragma once

#include <cstdint>
#include <string>

#include "common/ids.h"
#include "common/units.h"

// Counters in shared memory, which the agent reads through its control session.

namespace baton::compute {

/// Call it from _PG_init.
void init_statistics();

/// Returns a ComputeStatistics message.
std::string serialize_statistics();

/// Ends the latency measurement of commits whose replies wait for the WAL below `commit_lsn`.
void record_quorum_flush(Lsn commit_lsn);
/// Excludes the time before `now` from that measurement, because no reply waited for the deferred
/// acknowledgements.
void record_ack_deferral_end(TimePoint now);
void record_page_wait(Duration duration);
/// Only the proposer calls it, for each check that finds writers throttled or rejected.
void record_write_limit(bool is_rejecting, uint64_t ingest_lag_bytes, float quota_usage);

}  // namespace baton::compute
