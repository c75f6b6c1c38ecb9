#include "compute/logical/wal_senders.h"

#include <csignal>

#include "compute/worker_sleep.h"

extern "C" {
#include "replication/walsender.h"
#include "replication/walsender_private.h"
}

namespace baton::compute {
namespace {

constexpr Duration kConfirmationTimeout = 1s;

/// Returns the number of WAL senders. Signal 0 only counts them.
int signal_wal_senders(int signal_number) {
  int count = 0;
  for (int index = 0; index < max_wal_senders; ++index) {
    WalSnd& sender = WalSndCtl->walsnds[index];
    SpinLockAcquire(&sender.mutex);
    const pid_t pid = sender.pid;
    SpinLockRelease(&sender.mutex);
    if (pid != 0 && kill(pid, signal_number) == 0) ++count;
  }
  return count;
}

}  // namespace

void stop_wal_senders() {
  WalSndInitStopping();
  const TimePoint deadline = Clock::now() + kConfirmationTimeout;
  while (signal_wal_senders(0) > 0 && Clock::now() < deadline) sleep_in_worker(2ms);
}

void terminate_wal_senders() { signal_wal_senders(SIGTERM); }

}  // namespace baton::compute
