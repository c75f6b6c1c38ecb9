#include "compute/log/backpressure.h"

#include <algorithm>
#include <atomic>

#include "common/background_rate.h"
#include "compute/log/background_rate_hook.h"
#include "compute/log/bulk_window.h"
#include "compute/log/ingest_rate.h"
#include "compute/log/irreversible_changes.h"
#include "compute/log/write_rate.h"
#include "compute/shared_memory.h"
#include "compute/spec.h"
#include "compute/statistics.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/heapam_xlog.h"
#include "access/xact.h"
#include "catalog/pg_control.h"
#include "libpq/libpq-be.h"
#include "replication/message.h"
#include "storage/proc.h"
}

namespace baton::compute {
namespace {

/// The WAL writer sends a long transaction's WAL in steps of this size, while the transaction continues.
constexpr uint64_t kBackgroundFlushBytes = 512 * kKiB;
/// Applies beside another active tenant, whose commits queue behind each burst on the network.
constexpr uint64_t kSharedFlushBytes = 64 * kKiB;
constexpr Duration kMaxSleepDuration = 10ms;
/// Unused rate that carries over, so that sleeping too long does not lower the rate.
constexpr Duration kBurstDuration = 5ms;
/// Every bulk write is throttled briefly, until the ingest rate is known. That is not reported.
constexpr Duration kReportDelay = 1s;
/// A page server can become slow at any moment, and a swap then waits for all WAL that it has not ingested.
/// At 1 MiB/s the first two windows take 6 s and 8 s. Without a bulk writer the feedback is slower, so the
/// window of small writers grows to what the server has ingested during the feedback delay.
constexpr uint64_t kBulkIngestWindowBytes = 6 * kMiB;
constexpr uint64_t kMinSmallIngestWindowBytes = 8 * kMiB;
constexpr uint64_t kMaxSmallIngestWindowBytes = 40 * kMiB;
/// Of bulk writers while no page server is live. One that restarts ingests at its full rate.
constexpr uint64_t kOutageIngestWindowBytes = 24 * kMiB;
/// Per wait beyond the window, so that lost feedback cannot stall a writer for good.
constexpr Duration kIngestWindowTimeout = 1s;
constexpr Duration kIngestWindowPollInterval = 2ms;

struct Throttle {
  /// Writers wait while their WAL ends beyond this position.
  std::atomic<XLogRecPtr> window_end_lsn = UINT64_MAX;
  /// Bytes per second; 0 without throttling.
  std::atomic<uint64_t> rate_limit;
  /// When the WAL charged so far has drained at the rate limit.
  alignas(PG_CACHE_LINE_SIZE) std::atomic<TimePoint> drain_time;

  void set_rate_limit(uint64_t new_limit) {
    if (rate_limit != new_limit && rate_limit.exchange(new_limit) == 0) drain_time = TimePoint();
  }

  /// Returns when `size_bytes` more have drained.
  TimePoint charge_bytes(uint64_t size_bytes) {
    const uint64_t limit = rate_limit;
    if (limit == 0) return {};
    const auto cost = std::chrono::duration_cast<Duration>(1.0s * size_bytes / limit);
    const TimePoint earliest_time = Clock::now() - kBurstDuration;
    TimePoint time = drain_time;
    while (!drain_time.compare_exchange_weak(time, std::max(time, earliest_time) + cost)) {
    }
    return std::max(time, earliest_time) + cost;
  }
};

struct BackpressureState {
  /// Has a limit whenever `small` has one.
  Throttle bulk;
  Throttle small;
  std::atomic<bool> is_quota_exhausted;
  /// 0 unless a quorum reports its limit.
  std::atomic<uint64_t> max_message_bytes;
  std::atomic<bool> has_active_neighbor;
  std::atomic<bool> has_bulk_write;
  std::atomic<uint64_t> background_rate_bytes;
};

BackpressureState* state = nullptr;
int max_ingest_lag_mb = 0;
/// WAL that this process has inserted under throttling and not yet waited for.
uint64_t uncharged_bytes = 0;
XLogRecPtr uncharged_end_lsn = 0;
/// That WAL has a logical message, which an abort may not undo.
bool has_uncharged_message = false;
/// The last transaction that has inserted other WAL than a read does. Index builds and messages need no id.
LocalTransactionId writing_transaction_id = InvalidLocalTransactionId;

/// Includes the control session.
bool is_agent_session() { return MyProcPort != nullptr && MyProcPort->user_name == kAgentRole; }

bool is_vacuuming() { return (MyProc->statusFlags & PROC_IN_VACUUM) != 0; }

/// Returns whether a read can insert such a record: by pruning, by evicting a page, or for Baton's own state.
bool is_reader_record(uint8 resource_manager, uint8 info) {
  if (resource_manager == RM_HEAP2_ID) return (info & XLOG_HEAP_OPMASK) == XLOG_HEAP2_PRUNE_ON_ACCESS;
  const uint8 type = info & ~XLR_INFO_MASK;
  return resource_manager == RM_STANDBY_ID ||
         (resource_manager == RM_XLOG_ID && (type == XLOG_FPI_FOR_HINT || type == XLOG_NOOP));
}

/// Readers are neither throttled nor rejected, and nor is the copy of unlogged relations in a clean stop.
bool is_writing() {
  const bool has_written = writing_transaction_id == MyProc->vxid.lxid && !is_agent_session();
  return IsTransactionState() &&
         (has_written || TransactionIdIsValid(GetTopTransactionIdIfAny()) || is_vacuuming());
}

void record_filled_pages(XLogRecPtr start_lsn, XLogRecPtr end_lsn, uint8 resource_manager, uint8 info) {
  const bool is_bulk = is_bulk_transaction();
  if (is_bulk && !state->has_bulk_write) state->has_bulk_write = true;
  const uint64_t flush_bytes =
      is_bulk && state->has_active_neighbor ? kSharedFlushBytes : kBackgroundFlushBytes;
  if (start_lsn / flush_bytes != end_lsn / flush_bytes && ProcGlobal->walwriterLatch != nullptr) {
    SetLatch(ProcGlobal->walwriterLatch);
  }
  const uint64_t size_bytes = (end_lsn / XLOG_BLCKSZ - start_lsn / XLOG_BLCKSZ) * XLOG_BLCKSZ;
  if (state->bulk.rate_limit == 0 && end_lsn <= state->bulk.window_end_lsn) return;
  uncharged_end_lsn = end_lsn;
  uncharged_bytes += size_bytes;
  has_uncharged_message |= resource_manager == RM_LOGICALMSG_ID;
  // These two can follow a commit, after which nothing may be rejected.
  if (resource_manager != RM_XACT_ID && resource_manager != RM_DBASE_ID &&
      !is_reader_record(resource_manager, info))
    writing_transaction_id = MyProc->vxid.lxid;
  InterruptPending = true;
}

/// The interrupted code may depend on the state of the latch, so this function does not use it.
void sleep_throttled(Duration duration) {
  pgstat_report_wait_start(WAIT_EVENT_WAL_WRITE);
  pg_usleep(duration / 1us);
  pgstat_report_wait_end();
  CHECK_FOR_INTERRUPTS();
}

void throttle_writer() {
  const uint64_t size_bytes = std::exchange(uncharged_bytes, 0);
  const bool has_message = std::exchange(has_uncharged_message, false);
  if (size_bytes == 0 || !is_writing()) return;
  if (!has_message) check_log_quota();
  Throttle& throttle = is_bulk_transaction() ? state->bulk : state->small;
  for (const TimePoint deadline = Clock::now() + kIngestWindowTimeout;
       uncharged_end_lsn > throttle.window_end_lsn && Clock::now() < deadline;) {
    sleep_throttled(kIngestWindowPollInterval);
  }
  const TimePoint deadline = throttle.charge_bytes(size_bytes);
  for (TimePoint now = Clock::now(); now < deadline && throttle.rate_limit != 0; now = Clock::now())
    sleep_throttled(std::min(deadline - now, kMaxSleepDuration));
}

/// A message is one record of up to 1 GB, so it can be rejected only as a whole.
void check_message_size(size_t size_bytes) {
  check_log_quota();
  const uint64_t max_bytes = state->max_message_bytes;
  if (max_bytes == 0 || size_bytes <= max_bytes) return;
  ereport(ERROR, errcode(ERRCODE_DISK_FULL),
          errmsg("cannot write a logical message of %zu bytes: " UINT64_FORMAT
                 " bytes of the tenant's log quota remain",
                 size_bytes, max_bytes));
}

void report_mode(const WritePressure& pressure, const WriteRateLimits& limits, TimePoint now) {
  constexpr std::string_view kUnlimited = "no longer throttled";
  static std::string_view reported_mode = kUnlimited;
  static TimePoint unlimited_time = now;
  if (limits.bulk == 0) unlimited_time = now;
  const bool is_throttled =
      limits.bulk != 0 && (reported_mode != kUnlimited || now >= unlimited_time + kReportDelay ||
                           compute_write_rate_limit(pressure.ingest_lag_bytes, pressure.max_ingest_lag_bytes,
                                                    pressure.quota_usage) != 0);
  if (is_throttled)
    record_write_limit(state->is_quota_exhausted, std::max(pressure.ingest_lag_bytes, pressure.replay_bytes),
                       pressure.quota_usage);
  const std::string_view mode = state->is_quota_exhausted ? "rejected"
                                : is_throttled            ? "throttled"
                                                          : kUnlimited;
  if (std::exchange(reported_mode, mode) == mode) return;
  ereport(LOG,
          errmsg("writes are %.*s: ingest_lag_bytes=" UINT64_FORMAT " ingest_bytes_per_second=" UINT64_FORMAT
                 " quota_usage=%.2f replay_bytes=" UINT64_FORMAT,
                 static_cast<int>(mode.size()), mode.data(), pressure.ingest_lag_bytes,
                 pressure.ingest_bytes_per_second, pressure.quota_usage, pressure.replay_bytes));
}

}  // namespace

void init_backpressure() {
  DefineCustomIntVariable("baton.max_ingest_lag",
                          "WAL that no page server has ingested, at which writers are limited to 4 MB/s.",
                          "Throttling begins at half of this value.", &max_ingest_lag_mb, 512, 1, INT_MAX,
                          PGC_SIGHUP, GUC_UNIT_MB, nullptr, nullptr, nullptr);
  register_shared_state("baton backpressure", &state);
  const BackgroundRateHook get_rate = [] { return state->background_rate_bytes.load(); };
  *find_rendezvous_variable(kBackgroundRateHookName) = reinterpret_cast<void*>(get_rate);
  xlog_page_filled_hook = record_filled_pages;
  process_interrupts_hook = throttle_writer;
  emit_message_hook = check_message_size;
}

bool has_recent_bulk_write(TimePoint now) {
  static TimePoint expiry_time;
  if (state->has_bulk_write.exchange(false)) expiry_time = now + kVerdictLifetime;
  return now < expiry_time;
}

void update_backpressure(Lsn commit_lsn, const proto::LogPressure& pressure, TimePoint now) {
  static IngestRateEstimator estimator;
  static IngestRateEstimator slowest_estimator;
  // Without a live page server the last known position still bounds the replay work of a swap.
  static Lsn ingested_lsn(get_spec().start_lsn());
  if (pressure.ingested_lsn() != 0) ingested_lsn = Lsn(pressure.ingested_lsn());
  estimator.record_positions(commit_lsn, ingested_lsn, now);
  const Lsn replay_lsn = pressure.replay_lsn() != 0 ? Lsn(pressure.replay_lsn()) : commit_lsn;
  if (pressure.replay_lsn() != 0)
    slowest_estimator.record_positions(commit_lsn, Lsn(pressure.slowest_ingested_lsn()), now);
  const WritePressure write_pressure = {.ingest_lag_bytes = commit_lsn - std::min(ingested_lsn, commit_lsn),
                                        .max_ingest_lag_bytes = max_ingest_lag_mb * kMiB,
                                        .ingest_bytes_per_second = estimator.get_bytes_per_second(),
                                        .has_live_page_server = pressure.ingested_lsn() != 0,
                                        .quota_usage = pressure.quota_usage(),
                                        .replay_bytes = commit_lsn - std::min(replay_lsn, commit_lsn),
                                        .replay_bytes_per_second = slowest_estimator.get_bytes_per_second()};
  const WriteRateLimits limits = compute_write_rate_limits(write_pressure);
  state->bulk.window_end_lsn =
      ingested_lsn.value +
      (write_pressure.has_live_page_server ? kBulkIngestWindowBytes : kOutageIngestWindowBytes);
  const uint64_t small_window_bytes =
      std::clamp(estimator.get_recent_bytes(), kMinSmallIngestWindowBytes, kMaxSmallIngestWindowBytes);
  state->small.window_end_lsn =
      write_pressure.has_live_page_server ? ingested_lsn.value + small_window_bytes : UINT64_MAX;
  state->has_active_neighbor = pressure.has_active_neighbor();
  state->background_rate_bytes = pressure.background_rate_bytes();
  state->bulk.set_rate_limit(
      get_stricter_limit(limits.bulk, pressure.has_active_neighbor() ? pressure.background_rate_bytes() : 0));
  state->small.set_rate_limit(limits.small);
  if (const bool is_exhausted = pressure.quota_usage() >= 1; state->is_quota_exhausted != is_exhausted)
    state->is_quota_exhausted = is_exhausted;
  const double remaining_bytes =
      (1.0 - pressure.quota_usage()) * static_cast<double>(pressure.quota_limit_bytes());
  state->max_message_bytes =
      pressure.quota_limit_bytes() == 0 ? 0 : static_cast<uint64_t>(std::max(remaining_bytes, 1.0));
  report_mode(write_pressure, limits, now);
}

void check_log_quota() {
  if (!state->is_quota_exhausted.load(std::memory_order_relaxed)) return;
  if (has_irreversible_change()) return;
  // The agent provisions roles during a swap, which must succeed so that reads continue.
  if (is_agent_session() && !is_vacuuming()) return;
  ereport(ERROR, errcode(ERRCODE_DISK_FULL), errmsg("cannot write: the tenant's log quota is exhausted"),
          errdetail("The keepers hold too much WAL that is not yet in object storage."),
          errhint("Reads continue. Writes resume when the WAL has been uploaded."));
}

}  // namespace baton::compute
