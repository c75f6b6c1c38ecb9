#pragma once

#include "common/units.h"

#include "compute/postgres_api.h"

namespace baton::compute {

/// Sleeps in a background worker, and ends it on SIGTERM or the postmaster's exit.
inline void sleep_in_worker(Duration duration) {
  WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, to_milliseconds(duration),
            PG_WAIT_EXTENSION);
  ResetLatch(MyLatch);
  CHECK_FOR_INTERRUPTS();
}

}  // namespace baton::compute
