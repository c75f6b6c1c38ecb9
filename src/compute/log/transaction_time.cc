#include "compute/log/transaction_time.h"

#include <atomic>

#include "common/cluster_time.h"
#include "compute/shared_memory.h"
#include "compute/spec.h"
#include "wal/ingest/cluster_state.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/twophase.h"
#include "utils/timestamp.h"
}

namespace baton::compute {
namespace {

/// The agent needs up to 2.5 s for its probes and the reload, so only a stalled agent causes this timeout.
constexpr Duration kClockReadingTimeout = 8s;

/// A backend rereads the spec only between statements.
struct SharedClockOffset {
  std::atomic<int64_t> min_us = get_spec().min_clock_offset_us();
  std::atomic<int64_t> max_us = get_spec().max_clock_offset_us();
  /// Written last and read first, so that the bounds are at least as new.
  std::atomic<int64_t> local_us = get_spec().local_clock_offset_us();
};

SharedClockOffset* shared_offset = nullptr;

TimestampTz select_transaction_time(TimestampTz local_time) {
  const ClockOffset offset{.min_us = shared_offset->min_us, .max_us = shared_offset->max_us};
  if (offset.min_us == 0 || offset.max_us == 0) return local_time;
  return offset.select_transaction_time_us(local_time + wal::kPostgresEpochUnixTimeUs) -
         wal::kPostgresEpochUnixTimeUs;
}

TimestampTz correct_transaction_time(TimestampTz local_time) {
  if (select_transaction_time(local_time) == local_time) return local_time;
  // Readings from before a step of the local clock do not show whether that clock is wrong.
  for (const TimePoint deadline = Clock::now() + kClockReadingTimeout;; pg_usleep(10'000)) {
    int64_t local_us = shared_offset->local_us;
    if (local_us == 0 || !has_local_clock_stepped(local_us)) break;
    // The first timeout ends all waits until the agent sends readings again.
    if (Clock::now() >= deadline) shared_offset->local_us.compare_exchange_strong(local_us, 0);
  }
  return select_transaction_time(GetCurrentTimestamp());
}

}  // namespace

void init_transaction_time() {
  register_shared_state("baton clock offset", &shared_offset);
  xact_record_time_hook = correct_transaction_time;
}

void update_clock_offset() {
  shared_offset->min_us = get_spec().min_clock_offset_us();
  shared_offset->max_us = get_spec().max_clock_offset_us();
  shared_offset->local_us = get_spec().local_clock_offset_us();
}

}  // namespace baton::compute
