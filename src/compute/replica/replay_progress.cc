#include "compute/replica/replay_progress.h"

#include <algorithm>

#include "compute/log/lsn_wait_queue.h"
#include "compute/shared_memory.h"
#include "compute/spec.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xlogrecovery.h"
#include "storage/pmsignal.h"
}

namespace baton::compute {
namespace {

/// Bounds the delay of an interrupt that arrives just before the process sleeps.
constexpr Duration kInterruptCheckInterval = 100ms;

constexpr uint64_t kMinDefaultLagSeconds = 60;
constexpr uint64_t kMaxDefaultLagSeconds = 3600;

LsnWaitQueue* replay_queue = nullptr;
int max_replay_lag_seconds = 0;

}  // namespace

void define_replay_settings() {
  DefineCustomIntVariable("baton.max_replay_lag", "Replay lag at which a replica is replaced.",
                          "0 selects the tenant's retention, but at least a minute and at most an hour.",
                          &max_replay_lag_seconds, 0, 0, INT_MAX, PGC_SIGHUP, GUC_UNIT_S, nullptr, nullptr,
                          nullptr);
}

Duration get_max_replay_lag() {
  if (max_replay_lag_seconds > 0) return std::chrono::seconds(max_replay_lag_seconds);
  return std::chrono::seconds(
      std::clamp(get_spec().retention_seconds(), kMinDefaultLagSeconds, kMaxDefaultLagSeconds));
}

void init_replay_progress() {
  register_shared_state("baton replay progress", &replay_queue);
  replay_progress_hook = [](XLogRecPtr lsn) { replay_queue->advance(Lsn(lsn)); };
}

Lsn get_replayed_lsn() { return replay_queue->get_lsn(); }

void wait_for_replay(Lsn lsn, int timeout_ms, int error_level) {
  const TimePoint deadline = timeout_ms > 0 ? Clock::now() + timeout_ms * 1ms : TimePoint::max();
  while (get_replayed_lsn() < lsn) {
    CHECK_FOR_INTERRUPTS();
    if (!PostmasterIsAlive()) proc_exit(1);
    const Duration remaining_time = deadline - Clock::now();
    if (remaining_time <= 0ms) {
      const XLogRecPtr replayed_lsn = get_replayed_lsn().value;
      const XLogRecPtr required_lsn = lsn.value;
      ereport(error_level, errcode(ERRCODE_CANNOT_CONNECT_NOW),
              errmsg("the replica did not catch up within %d ms", timeout_ms),
              errdetail("It has replayed up to %X/%X, but %X/%X is required.", LSN_FORMAT_ARGS(replayed_lsn),
                        LSN_FORMAT_ARGS(required_lsn)));
    }
    pgstat_report_wait_start(WAIT_EVENT_RECOVERY_WAL_STREAM);
    replay_queue->wait(lsn, MyProcNumber, std::min(remaining_time, kInterruptCheckInterval));
    pgstat_report_wait_end();
  }
}

}  // namespace baton::compute
