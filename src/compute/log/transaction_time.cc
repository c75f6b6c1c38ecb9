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

/// A backend rereads the spec only between statements.
struct SharedClockOffset {
  std::atomic<int64_t> min_us = get_spec().min_clock_offset_us();
  std::atomic<int64_t> max_us = get_spec().max_clock_offset_us();
};

SharedClockOffset* shared_offset = nullptr;

TimestampTz correct_transaction_time(TimestampTz local_time) {
  const ClockOffset offset{.min_us = shared_offset->min_us, .max_us = shared_offset->max_us};
  if (offset.min_us == 0 || offset.max_us == 0) return local_time;
  return offset.select_transaction_time_us(local_time + wal::kPostgresEpochUnixTimeUs) -
         wal::kPostgresEpochUnixTimeUs;
}

}  // namespace

void init_transaction_time() {
  register_shared_state("baton clock offset", &shared_offset);
  xact_record_time_hook = correct_transaction_time;
}

void update_clock_offset() {
  shared_offset->min_us = get_spec().min_clock_offset_us();
  shared_offset->max_us = get_spec().max_clock_offset_us();
}

}  // namespace baton::compute
