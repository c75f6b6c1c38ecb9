#pragma once

namespace baton::compute {

/// Lets other processes preempt a backend at once while it runs a CPU-bound statement. Otherwise each process
/// on a commit's path can wait for the scheduler's next tick (journal/noisy-neighbors.md). Call it from
/// _PG_init.
void init_long_statements();

}  // namespace baton::compute
