#include "compute/storage/file_cache.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/checksum.h"
#include "common/units.h"
#include "compute/storage/cache_files.h"
#include "compute/storage/shared_state.h"
#include "compute/storage/slot_table.h"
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

/// The automatic size, as a multiple of shared buffers.
constexpr int64_t kAutomaticSizeFactor = 8;
/// The automatic cache admits this many new pages per random read, and saves up at most kMaxAdmissionCount.
constexpr int kAdmissionsPerRead = 2;
constexpr int kMaxAdmissionCount = 256;
/// A process measures the disk space once per this many insertions.
constexpr uint32_t kSpaceCheckInterval = 256;
/// A smaller cache has no worker, and leaves its writeback to the kernel.
constexpr uint32_t kMinWorkerSlotCount = 4096;
constexpr Duration kMaintenanceInterval = 250ms;
/// Limits the worker's writeback to 128 MB/s, one request at a time.
constexpr Duration kWritebackPause = 1ms;
/// A stripe is written back this long after its first change, so that a hot page is not written each time.
constexpr uint32_t kWritebackDelaySeconds = 5;
/// While disk space is short, the automatic cache releases this many slots at a time.
constexpr uint32_t kShrinkSlotCount = 4096;

struct SharedCacheState {
  /// Indexed by relation hash. A page is valid only in the generation in which it was stored.
  std::array<std::atomic<uint32_t>, 4096> generations;
  std::atomic<bool> has_worker;
  alignas(64) std::atomic<int> admission_count;
};

/// These are null if the size is 0.
SharedCacheState* state = nullptr;
SlotTable* slots = nullptr;
/// For each stripe, the value of get_time_seconds() at which its writeback is due, or 0 if it is clean.
std::atomic<uint32_t>* writeback_times = nullptr;

uint32_t get_time_seconds() { return Clock::now().time_since_epoch() / 1s; }

bool is_automatic() { return storage_settings.file_cache_blocks < 0; }

uint32_t get_slot_count() {
  return is_automatic() ? std::min<int64_t>(kAutomaticSizeFactor * NBuffers, INT32_MAX)
                        : storage_settings.file_cache_blocks;
}

std::atomic<uint32_t>& get_generation(const ForkId& fork) {
  return state->generations[fork.get_main_fork().compute_hash() % state->generations.size()];
}

uint32_t compute_page_checksum(const void* page) {
  return compute_crc32c({static_cast<const char*>(page), kPageSize});
}

std::optional<SlotTable::Match> find_page(const PageId& page) {
  const auto match = slots ? slots->find_page(page) : std::nullopt;
  return match && match->content.generation == get_generation(page.fork) ? match : std::nullopt;
}

bool has_disk_space() {
  static uint32_t call_count = 0;
  static bool has_space = false;
  if (call_count++ % kSpaceCheckInterval == 0) has_space = measure_disk_space() == DiskSpace::kAmple;
  return has_space;
}

void start_worker() {
  if (state->has_worker.exchange(true)) return;
  BackgroundWorker worker = {.bgw_name = "baton file cache",
                             .bgw_type = "baton file cache",
                             .bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
                             .bgw_start_time = BgWorkerStart_ConsistentState,
                             .bgw_restart_time = 1,
                             .bgw_library_name = "baton",
                             .bgw_function_name = "baton_maintain_file_cache"};
  state->has_worker = RegisterDynamicBackgroundWorker(&worker, nullptr);
}

std::optional<uint32_t> admit_page(const PageId& page, bool is_from_ring) {
  if (is_automatic() && (is_from_ring || state->admission_count <= 0)) return std::nullopt;
  if (is_automatic()) --state->admission_count;
  const auto slot_index = slots->begin_insertion(page, !is_automatic() || has_disk_space());
  if (!slot_index) return std::nullopt;
  if ((*slot_index + 1) % kMinWorkerSlotCount == 0) start_worker();
  return slot_index;
}

void store_page(const PageId& page, Page bytes, bool is_from_ring) {
  std::optional<uint32_t> slot_index = slots->begin_rewrite(page);
  if (!slot_index) slot_index = admit_page(page, is_from_ring);
  if (!slot_index) return;
  // A hint bit that another process sets meanwhile makes the checksum wrong, which costs a miss.
  const SlotTable::Content content{PageGetLSN(bytes), get_generation(page.fork),
                                   compute_page_checksum(bytes)};
  slots->finish_write(*slot_index, write_slot(*slot_index, bytes) ? std::optional(content) : std::nullopt);
  std::atomic<uint32_t>& writeback_time = writeback_times[*slot_index / kStripeSlotCount];
  if (writeback_time == 0) writeback_time = get_time_seconds() + kWritebackDelaySeconds;
}

/// Only the evicting process stores the page, and its pin delays a drop or truncation of the relation.
void handle_eviction(BufferDesc* buffer, bool is_from_ring) {
  if ((pg_atomic_read_u32(&buffer->state) & BM_PERMANENT) == 0) return;
  const BufferTag& tag = buffer->tag;
  const PageId page{make_fork_id(BufTagGetRelFileLocator(&tag), tag.forkNum), tag.blockNum};
  LWLock* content_lock = BufferDescriptorGetContentLock(buffer);
  if (find_page(page) || !LWLockConditionalAcquire(content_lock, LW_SHARED)) return;
  store_page(page, BufferGetPage(BufferDescriptorGetBuffer(buffer)), is_from_ring);
  LWLockRelease(content_lock);
}

void release_disk_space() {
  const uint32_t used_count = slots->get_used_count();
  if (!is_automatic() || used_count == 0 || measure_disk_space() != DiskSpace::kBelowHalfReserve) return;
  const uint32_t new_count = used_count - std::min(used_count, kShrinkSlotCount);
  slots->shrink_to(new_count);
  truncate_cache_files(new_count);
}

void write_back_if_due(uint32_t stripe_index) {
  const uint32_t writeback_time = writeback_times[stripe_index];
  if (writeback_time == 0 || writeback_time > get_time_seconds()) return;
  writeback_times[stripe_index] = 0;
  for (uint32_t file_index = 0; file_index < kCacheFileCount; ++file_index) {
    write_back_stripe(stripe_index, file_index);
    sleep_in_worker(kWritebackPause);
  }
  release_disk_space();
}

/// PostgreSQL's shared memory becomes huge pages, which would allocate the index of an unused cache.
void* map_index_memory(size_t size_bytes) {
  void* memory =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) ereport(FATAL, errmsg("cannot map the index of baton.file_cache_size: %m"));
  return memory;
}

}  // namespace

/// Writes changed slots to the disk in small requests. The kernel would write all of them in one burst after
/// vm.dirty_expire_centisecs, and a keeper's journal on the same disk would wait behind it.
extern "C" PGDLLEXPORT void baton_maintain_file_cache(Datum /*argument*/) {
  pqsignal(SIGTERM, die);
  BackgroundWorkerUnblockSignals();
  // A process that pg_stat_activity does not list would prevent the tenant's suspension.
  BackgroundWorkerInitializeConnection(nullptr, nullptr, 0);
  while (true) {
    for (uint32_t stripe_index = 0; stripe_index * kStripeSlotCount < slots->get_used_count(); ++stripe_index)
      write_back_if_due(stripe_index);
    release_disk_space();
    sleep_in_worker(kMaintenanceInterval);
  }
}

void init_file_cache() {
  if (get_slot_count() == 0) return;
  register_zeroed_memory("baton file cache", &state);
  slots = new SlotTable(map_index_memory(SlotTable::get_memory_bytes(get_slot_count())), get_slot_count());
  writeback_times = static_cast<std::atomic<uint32_t>*>(
      map_index_memory((get_slot_count() / kStripeSlotCount + 1) * sizeof(*writeback_times)));
  buffer_eviction_hook = handle_eviction;
}

bool prefetch_cached_page(const ForkId& fork, uint32_t block) {
  const std::optional<SlotTable::Match> match = find_page({fork, block});
  if (match) prefetch_slot(match->slot_index);
  return match.has_value();
}

bool read_cached_page(const ForkId& fork, uint32_t block, void* page) {
  const std::optional<SlotTable::Match> match = find_page({fork, block});
  if (!match) return false;
  if (!read_slot(match->slot_index, page) || !slots->confirm_read(*match) ||
      compute_page_checksum(page) != match->content.checksum) {
    slots->invalidate_page({fork, block});
    return false;
  }
  ++storage.shared->counters.file_cache_hits;
  record_random_read();
  return true;
}

void record_random_read() {
  if (state && state->admission_count < kMaxAdmissionCount) state->admission_count += kAdmissionsPerRead;
}

void invalidate_cached_page(const ForkId& fork, uint32_t block) {
  if (slots) slots->invalidate_page({fork, block});
}

void invalidate_outdated_page(const ForkId& fork, uint32_t block, Lsn lsn) {
  const std::optional<SlotTable::Match> match = find_page({fork, block});
  // The pages of the other forks can change without a new LSN.
  if (match && (fork.fork != MAIN_FORKNUM || match->content.page_lsn != lsn.value))
    slots->invalidate_page({fork, block});
}

void invalidate_cached_relation(const ForkId& fork) {
  if (state) ++get_generation(fork);
}

}  // namespace baton::compute
