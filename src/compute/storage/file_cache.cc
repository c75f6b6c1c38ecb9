#include "compute/storage/file_cache.h"

#include <sys/mman.h>

#include <algorithm>

#include "common/checksum.h"
#include "common/units.h"
#include "compute/storage/cache_files.h"
#include "compute/storage/cache_fill.h"
#include "compute/storage/cache_worker.h"
#include "compute/storage/shared_state.h"
#include "compute/storage/slot_table.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

namespace baton::compute {
namespace {

/// The automatic size, as a multiple of shared buffers. The index of a full cache takes a fifth of their
/// memory.
constexpr int64_t kAutomaticSizeFactor = 32;
/// A single cache gets two thirds of the space above the reserve.
constexpr int64_t kFreeSpaceFactor = 2;
/// The automatic cache admits this many new pages per random read, and saves up at most kMaxAdmissionCount.
constexpr int kAdmissionsPerRead = 2;
constexpr int kMaxAdmissionCount = 256;
/// The disk space is measured once per this many insertions.
constexpr uint32_t kSpaceCheckInterval = 256;
/// A smaller cache has no worker, and leaves its writeback to the kernel.
constexpr uint32_t kMinWorkerSlotCount = 4096;
/// A stripe is written back this long after its first change, so that a hot page is not written each time.
constexpr uint32_t kWritebackDelaySeconds = 5;
/// While disk space is short, the automatic cache releases at most this many slots at a time.
constexpr uint32_t kMaxShrinkSlotCount = 16384;

struct SharedCacheState {
  /// Indexed by relation hash. A page is valid only in the generation in which it was stored.
  std::array<std::atomic<uint32_t>, 4096> generations;
  alignas(64) std::atomic<int> admission_count;
  std::atomic<uint32_t> space_check_count;
  std::atomic<bool> has_disk_space;
};

/// These are null if the size is 0.
SharedCacheState* state = nullptr;
SlotTable* slots = nullptr;
/// For each stripe, the value of get_time_seconds() at which its writeback is due, or 0 if it is clean.
std::atomic<uint32_t>* writeback_times = nullptr;

uint32_t get_time_seconds() { return Clock::now().time_since_epoch() / 1s; }

bool is_automatic() { return storage_settings.file_cache_blocks < 0; }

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

/// Returns this cache's share of the disk. It is a multiple of the free space, so the caches that want more
/// converge to equal sizes without knowing each other, and always leave some space.
int64_t measure_allowed_slot_count() {
  return kFreeSpaceFactor * measure_spare_disk_bytes() / int64_t{kPageSize};
}

void schedule_writeback(uint32_t slot_index, uint32_t delay_seconds) {
  std::atomic<uint32_t>& writeback_time = writeback_times[slot_index / kStripeSlotCount];
  if (writeback_time == 0 || delay_seconds == 0) writeback_time = get_time_seconds() + delay_seconds;
}

std::optional<uint32_t> insert_page(const PageId& page) {
  const auto slot_index = slots->begin_insertion(page, can_cache_grow());
  if (slot_index && (*slot_index + 1) % kMinWorkerSlotCount == 0) start_cache_worker();
  // Insertions are sequential, so the previous stripe is complete.
  if (slot_index > 0 && *slot_index % kStripeSlotCount == 0) schedule_writeback(*slot_index - 1, 0);
  return slot_index;
}

std::optional<uint32_t> admit_page(const PageId& page, bool is_from_ring) {
  if (is_automatic() && (is_from_ring || state->admission_count <= 0)) return std::nullopt;
  if (is_automatic()) --state->admission_count;
  return insert_page(page);
}

void store_page(const PageId& page, Page bytes, bool is_from_ring) {
  std::optional<uint32_t> slot_index = slots->begin_rewrite(page);
  if (!slot_index) slot_index = admit_page(page, is_from_ring);
  if (!slot_index) return;
  // A hint bit that another process sets meanwhile makes the checksum wrong, which costs a miss.
  const SlotTable::Content content{PageGetLSN(bytes), get_generation(page.fork),
                                   compute_page_checksum(bytes)};
  slots->finish_write(*slot_index, write_slot(*slot_index, bytes) ? std::optional(content) : std::nullopt);
  schedule_writeback(*slot_index, kWritebackDelaySeconds);
}

/// The evicting process's pin delays a drop or truncation of the relation.
void handle_eviction(BufferDesc* buffer, bool is_from_ring) {
  if ((pg_atomic_read_u32(&buffer->state) & BM_PERMANENT) == 0) return;
  const BufferTag& tag = buffer->tag;
  const PageId page{make_fork_id(BufTagGetRelFileLocator(&tag), tag.forkNum), tag.blockNum};
  LWLock* content_lock = BufferDescriptorGetContentLock(buffer);
  if (find_page(page) || !LWLockConditionalAcquire(content_lock, LW_SHARED)) return;
  store_page(page, BufferGetPage(BufferDescriptorGetBuffer(buffer)), is_from_ring);
  LWLockRelease(content_lock);
}

/// PostgreSQL's shared memory becomes huge pages, which would allocate the index of an unused cache.
void* map_index_memory(size_t size_bytes) {
  void* memory =
      mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) ereport(FATAL, errmsg("cannot map the index of baton.file_cache_size: %m"));
  return memory;
}

}  // namespace

uint32_t get_cache_capacity() {
  return is_automatic() ? std::min<int64_t>(kAutomaticSizeFactor * NBuffers, INT32_MAX)
                        : storage_settings.file_cache_blocks;
}

bool can_cache_grow() {
  const uint32_t used_count = slots->get_used_count();
  if (used_count >= get_cache_capacity() || !is_automatic()) return used_count < get_cache_capacity();
  if (state->space_check_count++ % kSpaceCheckInterval == 0)
    state->has_disk_space = used_count < measure_allowed_slot_count();
  return state->has_disk_space;
}

bool release_disk_space() {
  const uint32_t used_count = slots->get_used_count();
  // The margin keeps a cache at its share from growing and shrinking in turn.
  if (!is_automatic() || used_count == 0 || used_count - used_count / 8 <= measure_allowed_slot_count())
    return false;
  state->has_disk_space = false;
  const uint32_t new_count = used_count - std::clamp(used_count / 32, 1U, kMaxShrinkSlotCount);
  slots->shrink_to(new_count);
  truncate_cache_files(new_count);
  return true;
}

std::optional<uint32_t> take_due_stripe() {
  static uint32_t stripe_index = 0;
  const uint32_t stripe_count = slots->get_used_count() / kStripeSlotCount + 1;
  const uint32_t now_seconds = get_time_seconds();
  for (uint32_t step = 0; step < stripe_count; ++step) {
    stripe_index = (stripe_index + 1) % stripe_count;
    const uint32_t writeback_time = writeback_times[stripe_index];
    if (writeback_time == 0 || writeback_time > now_seconds) continue;
    writeback_times[stripe_index] = 0;
    return stripe_index;
  }
  return std::nullopt;
}

bool store_fetched_page(const ForkId& fork, uint32_t block, char* bytes, Lsn not_modified_since) {
  const PageId page{fork, block};
  // A relation's LSN is raised before its generation, so the check below or a later read sees a truncation.
  const SlotTable::Content content{PageGetLSN(bytes), get_generation(fork), compute_page_checksum(bytes)};
  // Only empty pages are written without shared buffers.
  if (PageIsNew(bytes) || find_page(page)) return false;
  std::optional<uint32_t> slot_index = slots->begin_rewrite(page);
  if (!slot_index && can_cache_grow()) slot_index = insert_page(page);
  if (!slot_index) return false;
  bool is_stored = false;
  if (write_slot(*slot_index, bytes)) {
    // The exclusive lock also excludes a replica's redo.
    const auto publish_page = [&] {
      is_stored = storage.shared->last_written_lsns.get_page_lsn(fork, block) <= not_modified_since;
      if (is_stored) slots->finish_write(*slot_index, content);
    };
    run_if_not_buffered(fork, block, publish_page, LW_EXCLUSIVE);
  }
  if (!is_stored) slots->cancel_write(*slot_index);
  schedule_writeback(*slot_index, kWritebackDelaySeconds);
  return is_stored;
}

void init_file_cache() {
  if (get_cache_capacity() == 0) return;
  register_zeroed_memory("baton file cache", &state);
  slots = new SlotTable(map_index_memory(SlotTable::get_memory_bytes(get_cache_capacity())),
                        get_cache_capacity());
  writeback_times = static_cast<std::atomic<uint32_t>*>(
      map_index_memory((get_cache_capacity() / kStripeSlotCount + 1) * sizeof(*writeback_times)));
  buffer_eviction_hook = handle_eviction;
  init_cache_worker();
  init_cache_fill();
}

bool is_page_cached(const ForkId& fork, uint32_t block) { return find_page({fork, block}).has_value(); }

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
  const bool is_current = match && fork.fork == MAIN_FORKNUM && match->content.page_lsn == lsn.value;
  if (!is_current) invalidate_cached_page(fork, block);
}

void invalidate_cached_relation(const ForkId& fork) {
  if (state) ++get_generation(fork);
}

}  // namespace baton::compute
