#include "compute/storage/cache_worker.h"

#include "compute/storage/cache_files.h"
#include "compute/storage/cache_fill.h"
#include "compute/storage/file_cache.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
#include "compute/worker_sleep.h"
// clang-format on

extern "C" {
#include "postmaster/bgworker.h"
#include "tcop/tcopprot.h"
}

namespace baton::compute {
namespace {

constexpr Duration kIdleInterval = 250ms;
/// Limits the writeback to 128 MB/s, one request at a time. The fill runs at most as fast.
constexpr Duration kWritebackPause = 1ms;

std::atomic<bool>* has_worker = nullptr;

/// Writes one stripe in small requests. The kernel would write 30 s of changes in one burst, and a keeper's
/// journal on the same disk would wait behind it. Dirty pages also stall a compute at its memory limit.
bool write_back_next_stripe() {
  const std::optional<uint32_t> stripe_index = take_due_stripe();
  for (uint32_t file_index = 0; stripe_index && file_index < kCacheFileCount; ++file_index) {
    const TimePoint end_time = Clock::now() + kWritebackPause;
    write_back_stripe(*stripe_index, file_index);
    pg_usleep((end_time - Clock::now()) / 1us);
  }
  return stripe_index.has_value();
}

}  // namespace

extern "C" PGDLLEXPORT void baton_maintain_file_cache(Datum /*argument*/) {
  pqsignal(SIGTERM, die);
  BackgroundWorkerUnblockSignals();
  // A process that pg_stat_activity does not list would prevent the tenant's suspension.
  BackgroundWorkerInitializeConnection(nullptr, nullptr, 0);
  while (true) {
    CHECK_FOR_INTERRUPTS();
    const bool has_shrunk = release_disk_space();
    const bool has_filled = fill_queued_extents() > 0;
    const bool has_written = write_back_next_stripe();
    sleep_in_worker(has_shrunk || has_filled || has_written ? Duration() : kIdleInterval);
  }
}

void init_cache_worker() { register_zeroed_memory("baton cache worker", &has_worker); }

void start_cache_worker() {
  if (*has_worker || has_worker->exchange(true)) return;
  BackgroundWorker worker = {.bgw_name = "baton file cache",
                             .bgw_type = "baton file cache",
                             .bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
                             .bgw_start_time = BgWorkerStart_ConsistentState,
                             .bgw_restart_time = 1,
                             .bgw_library_name = "baton",
                             .bgw_function_name = "baton_maintain_file_cache"};
  *has_worker = RegisterDynamicBackgroundWorker(&worker, nullptr);
}

}  // namespace baton::compute
