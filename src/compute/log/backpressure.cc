#include "compute/log/backpressure.h"

#include <algorithm>
#include <atomic>

#include "common/ids.h"
#include "common/units.h"
#include "compute/log/write_rate.h"
#include "compute/shared_memory.h"
#include "compute/statistics.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "libpq/libpq-be.h"
#include "storage/proc.h"
}

namespace baton::compute {
namespace {

/// The WAL writer sends a long transaction's WAL in steps of this size, while the transaction continues.
constexpr uint64_t kBackgroundFlushBytes = 512 * kKiB;
constexpr Duration kMaxSleepDuration = 10ms;

struct BackpressureState {
  /// Bytes per second; 0 without throttling.
  std::atomic<uint64_t> rate_limit;
  std::atomic<bool> is_quota_exhausted;
  /// When the WAL charged so far has drained at the rate limit.
  alignas(PG_CACHE_LINE_SIZE) std::atomic<TimePoint> drain_time;
};

BackpressureState* state = nullptr;
int max_ingest_lag_mb = 0;
/// WAL that this process has inserted under throttling and not yet waited for.
uint64_t uncharged_bytes = 0;

bool is_vacuuming() { return (MyProc->statusFlags & PROC_IN_VACUUM) != 0; }

/// Readers insert WAL too, by pruning, but are neither throttled nor rejected.
bool is_writing() {
  return IsTransactionState() && (TransactionIdIsValid(GetTopTransactionIdIfAny()) || is_vacuuming() ||
                                  (MyProc->statusFlags & PROC_IN_SAFE_IC) != 0);
}

void record_filled_pages(XLogRecPtr start_lsn, XLogRecPtr end_lsn) {
  if (start_lsn / kBackgroundFlushBytes != end_lsn / kBackgroundFlushBytes &&
      ProcGlobal->walwriterLatch != nullptr) {
    SetLatch(ProcGlobal->walwriterLatch);
  }
  if (state->rate_limit.load(std::memory_order_relaxed) == 0) return;
  uncharged_bytes += (end_lsn / XLOG_BLCKSZ - start_lsn / XLOG_BLCKSZ) * XLOG_BLCKSZ;
  InterruptPending = true;
}

/// Returns when `size_bytes` more have drained.
TimePoint charge_bytes(uint64_t size_bytes, uint64_t rate_limit) {
  const auto cost = std::chrono::duration_cast<Duration>(1.0s * size_bytes / rate_limit);
  const TimePoint now = Clock::now();
  TimePoint drain_time = state->drain_time;
  while (!state->drain_time.compare_exchange_weak(drain_time, std::max(drain_time, now) + cost)) {
  }
  return std::max(drain_time, now) + cost;
}

void throttle_writer() {
  const uint64_t size_bytes = std::exchange(uncharged_bytes, 0);
  const uint64_t rate_limit = state->rate_limit;
  if (size_bytes == 0 || rate_limit == 0 || !is_writing()) return;
  check_log_quota();
  const TimePoint deadline = charge_bytes(size_bytes, rate_limit);
  // The interrupted code may depend on the state of the latch, so this loop does not use it.
  for (TimePoint now = Clock::now(); now < deadline && state->rate_limit != 0; now = Clock::now()) {
    pgstat_report_wait_start(WAIT_EVENT_WAL_WRITE);
    pg_usleep(std::min(deadline - now, kMaxSleepDuration) / 1us);
    pgstat_report_wait_end();
    CHECK_FOR_INTERRUPTS();
  }
}

}  // namespace

void init_backpressure() {
  DefineCustomIntVariable("baton.max_ingest_lag",
                          "WAL that no page server has ingested, at which writers are limited to 4 MB/s.",
                          "Throttling begins at half of this value.", &max_ingest_lag_mb, 512, 1, INT_MAX,
                          PGC_SIGHUP, GUC_UNIT_MB, nullptr, nullptr, nullptr);
  register_shared_state("baton backpressure", &state);
  xlog_page_filled_hook = record_filled_pages;
  process_interrupts_hook = throttle_writer;
}

void update_backpressure(uint64_t ingest_lag_bytes, float quota_usage) {
  const uint64_t rate_limit =
      compute_write_rate_limit(ingest_lag_bytes, max_ingest_lag_mb * kMiB, quota_usage);
  const bool is_quota_exhausted = quota_usage >= 1;
  if (rate_limit == 0 && state->rate_limit == 0) return;

  if (rate_limit != 0) record_write_limit(is_quota_exhausted, ingest_lag_bytes, quota_usage);
  const bool was_throttled = state->rate_limit.exchange(rate_limit) != 0;
  const bool was_quota_exhausted = state->is_quota_exhausted.exchange(is_quota_exhausted);
  if (!was_throttled) state->drain_time = TimePoint();
  if (was_throttled == (rate_limit != 0) && was_quota_exhausted == is_quota_exhausted) return;
  const char* mode = is_quota_exhausted ? "rejected" : rate_limit != 0 ? "throttled" : "no longer throttled";
  ereport(LOG, errmsg("writes are %s: ingest_lag_bytes=" UINT64_FORMAT " quota_usage=%.2f", mode,
                      ingest_lag_bytes, quota_usage));
}

void check_log_quota() {
  if (!state->is_quota_exhausted.load(std::memory_order_relaxed)) return;
  // The agent provisions roles during a swap, which must succeed so that reads continue.
  if (MyProcPort != nullptr && MyProcPort->user_name == kAgentRole && !is_vacuuming()) return;
  ereport(ERROR, errcode(ERRCODE_DISK_FULL), errmsg("cannot write: the tenant's log quota is exhausted"),
          errdetail("The keepers hold too much WAL that is not yet in object storage."),
          errhint("Reads continue. Writes resume when the WAL has been uploaded."));
}

}  // namespace baton::compute
