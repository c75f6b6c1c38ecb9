// The worker has no error handler: an error exits the process and unwinds no frame.

#include "compute/buffer_expiry.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "compute/shared_memory.h"
#include "compute/storage/file_cache.h"

#include "compute/worker_sleep.h"

extern "C" {
#include "postmaster/bgworker.h"
#include "postmaster/interrupt.h"
#include "storage/buf_internals.h"
#include "tcop/tcopprot.h"
}

namespace baton::compute {
namespace {

constexpr int kPassesPerWindow = 20;
/// Limits the pins that the worker holds, and the range of one system call.
constexpr int kChunkBufferCount = 128;
constexpr int kKernelPageBytes = 4096;
constexpr size_t kKernelPagesPerBuffer = BLCKSZ / kKernelPageBytes;
/// Per chunk of evicted pages, which limits the writes to the file cache to 128 MB/s.
constexpr Duration kEvictionPause = 8ms;
constexpr Duration kCountInterval = 2s;

struct ExpiryState {
  std::atomic<int> used_buffer_count;
  /// Of all processes, since the last pass.
  std::atomic<Duration::rep> read_wait_ticks;
};

int min_buffer_count = 0;
int window_seconds = 0;
double max_wait_percent = 0;
ExpiryState* expiry_state = nullptr;

bool has_page(int index) {
  return (pg_atomic_read_u32(&GetBufferDescriptor(index)->state) & BM_TAG_VALID) != 0;
}

char* get_buffer_memory(int index) { return BufferBlocks + size_t{BLCKSZ} * index; }

/// Lowers the usage count as a turn of the clock sweep does. Returns whether the buffer was in use.
bool age_buffer(BufferDesc* buffer) {
  uint32 state = pg_atomic_read_u32(&buffer->state);
  if ((state & BM_LOCKED) != 0 || BUF_STATE_GET_REFCOUNT(state) > 0) return true;
  if (BUF_STATE_GET_USAGECOUNT(state) == 0) return false;
  pg_atomic_compare_exchange_u32(&buffer->state, &state, state - BUF_USAGECOUNT_ONE);
  return true;
}

/// Takes the steps of PostgreSQL's own eviction, so that the file cache gets the page.
void evict_page(BufferDesc* descriptor) {
  const Buffer buffer = BufferDescriptorGetBuffer(descriptor);
  // ReadRecentBuffer verifies this unlocked copy.
  const BufferTag tag = descriptor->tag;
  if (!ReadRecentBuffer(BufTagGetRelFileLocator(&tag), tag.forkNum, tag.blockNum, buffer)) return;
  LWLock* content_lock = BufferDescriptorGetContentLock(descriptor);
  // An earlier pin may belong to a backend that is evicting the page. A later one cannot: victims are
  // unpinned.
  const bool is_only_pin = BUF_STATE_GET_REFCOUNT(pg_atomic_read_u32(&descriptor->state)) == 1;
  const bool is_locked = is_only_pin && LWLockConditionalAcquire(content_lock, LW_SHARED);
  if (is_locked) {
    FlushOneBuffer(buffer);
    LWLockRelease(content_lock);
    // The cache would otherwise admit only as many pages as it has recently been asked for.
    record_random_read();
    if (buffer_eviction_hook != nullptr) buffer_eviction_hook(descriptor, /*from_ring=*/false);
  }
  ReleaseBuffer(buffer);
  if (is_locked) EvictUnpinnedBuffer(buffer);
}

bool pin_empty_buffer(BufferDesc* buffer) {
  if ((pg_atomic_read_u32(&buffer->state) & BM_TAG_VALID) != 0) return false;
  const uint32 state = LockBufHdr(buffer);
  const bool is_empty = (state & BM_TAG_VALID) == 0 && BUF_STATE_GET_REFCOUNT(state) == 0;
  UnlockBufHdr(buffer, is_empty ? state + BUF_REFCOUNT_ONE : state);
  return is_empty;
}

/// Requires pin_empty_buffer for each buffer of the range.
void free_buffers(int start_index, int end_index) {
  if (start_index == end_index) return;
  // After a failure the memory stays resident, so the next pass tries again.
  madvise(get_buffer_memory(start_index), size_t{BLCKSZ} * (end_index - start_index), MADV_REMOVE);
  for (int index = end_index - 1; index >= start_index; --index) {
    BufferDesc* buffer = GetBufferDescriptor(index);
    UnlockBufHdr(buffer, LockBufHdr(buffer) - BUF_REFCOUNT_ONE);
    StrategyFreeBuffer(buffer);
  }
}

void release_empty_buffers(int start_index, int end_index) {
  std::array<unsigned char, kChunkBufferCount * kKernelPagesPerBuffer> residency{};
  if (mincore(get_buffer_memory(start_index), size_t{BLCKSZ} * (end_index - start_index), residency.data()) !=
      0)
    ereport(ERROR, errmsg("cannot determine which shared buffers are resident: %m"));
  const auto is_resident = [&](int index) {
    return (residency[(index - start_index) * kKernelPagesPerBuffer] & 1) != 0;
  };
  int pinned_start_index = start_index;
  for (int index = start_index; index < end_index; ++index) {
    if (is_resident(index) && pin_empty_buffer(GetBufferDescriptor(index))) continue;
    free_buffers(std::exchange(pinned_start_index, index + 1), index);
  }
  free_buffers(pinned_start_index, end_index);
}

class BufferExpiry {
 public:
  void count_pages() {
    std::ranges::fill(chunk_page_counts_, 0);
    int used_count = 0;
    for (int index = 0; index < NBuffers; ++index) {
      if (!has_page(index)) continue;
      ++chunk_page_counts_[index / kChunkBufferCount];
      ++used_count;
    }
    expiry_state->used_buffer_count = used_count;
    surplus_count_ = used_count - min_buffer_count;
  }

  void run_pass(Duration interval) {
    const Duration wait_time(expiry_state->read_wait_ticks.exchange(0));
    const bool is_aging = 100 * to_seconds(wait_time) <= max_wait_percent * to_seconds(interval);
    ++pass_count_;
    for (int start_index = 0; start_index < NBuffers; start_index += kChunkBufferCount) {
      const int end_index = std::min(start_index + kChunkBufferCount, NBuffers);
      const int previous_surplus_count = surplus_count_;
      // An eviction can raise an error, which would not release the pins of release_empty_buffers.
      if (is_aging && chunk_page_counts_[start_index / kChunkBufferCount] > 0) {
        for (int index = start_index; index < end_index; ++index) expire_page(index);
      }
      const int evicted_count = previous_surplus_count - surplus_count_;
      // The buffers of dropped pages are found once per window.
      if (evicted_count > 0 || (start_index / kChunkBufferCount + pass_count_) % kPassesPerWindow == 0)
        release_empty_buffers(start_index, end_index);
      CHECK_FOR_INTERRUPTS();
      if (evicted_count > 0) pg_usleep(kEvictionPause / 1us * evicted_count / kChunkBufferCount);
    }
    // This process handles no invalidation, so it must not keep the files of unlogged relations open.
    smgrdestroyall();
  }

 private:
  void expire_page(int index) {
    BufferDesc* buffer = GetBufferDescriptor(index);
    uint8_t& idle_count = idle_pass_counts_[index];
    idle_count = !has_page(index) || age_buffer(buffer) ? 0 : std::min(idle_count + 1, kPassesPerWindow);
    if (idle_count < kPassesPerWindow || surplus_count_ <= 0) return;
    evict_page(buffer);
    --surplus_count_;
  }

  std::vector<uint8_t> idle_pass_counts_ = std::vector<uint8_t>(NBuffers);
  /// The used buffers beyond baton.min_buffers.
  int surplus_count_ = 0;
  /// As of count_pages.
  std::vector<int> chunk_page_counts_ = std::vector<int>(NBuffers / kChunkBufferCount + 1);
  uint64_t pass_count_ = 0;
};

}  // namespace

extern "C" PGDLLEXPORT void baton_expire_buffers(Datum /*argument*/) {
  pqsignal(SIGTERM, die);
  pqsignal(SIGHUP, SignalHandlerForConfigReload);
  BackgroundWorkerUnblockSignals();
  // The connection makes this process take part in barriers.
  BackgroundWorkerInitializeConnection(nullptr, nullptr, 0);
  CreateAuxProcessResourceOwner();
  BufferExpiry expiry;
  TimePoint start_time = Clock::now();
  TimePoint end_time = start_time;
  TimePoint count_time = start_time;
  const auto get_delay = [&] { return end_time + 1000ms * window_seconds / kPassesPerWindow - Clock::now(); };
  while (true) {
    if (Clock::now() >= count_time) {
      expiry.count_pages();
      count_time = Clock::now() + kCountInterval;
    }
    sleep_in_worker(
        std::max<Duration>(std::min<Duration>(get_delay(), count_time - Clock::now()) + 1ms, 0ms));
    if (ConfigReloadPending) {
      ConfigReloadPending = false;
      ProcessConfigFile(PGC_SIGHUP);
    }
    if (get_delay() > 0ms) continue;
    const TimePoint previous_start_time = std::exchange(start_time, Clock::now());
    expiry.run_pass(start_time - previous_start_time);
    end_time = Clock::now();
  }
}

void init_buffer_expiry() {
  DefineCustomIntVariable("baton.min_buffers",
                          "Shared buffers that keep their memory although they are unused.",
                          "With 0, all do.", &min_buffer_count, 0, 0, INT_MAX, PGC_POSTMASTER,
                          GUC_UNIT_BLOCKS, nullptr, nullptr, nullptr);
  DefineCustomIntVariable("baton.working_set_window", "How long an unused page stays in memory.",
                          "It applies to a tenant with a memory range.", &window_seconds, 300, 1,
                          7 * 24 * 3600, PGC_SIGHUP, GUC_UNIT_S, nullptr, nullptr, nullptr);
  DefineCustomRealVariable("baton.working_set_wait_percent",
                           "No page expires while reads take more than this share of the time.",
                           "The waits of concurrent statements add up.", &max_wait_percent, 1, 0, 1e6,
                           PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
  register_shared_state("baton buffer expiry", &expiry_state);
  if (!is_buffer_expiry_enabled()) return;
  BackgroundWorker worker = {.bgw_name = "baton buffer expiry",
                             .bgw_type = "baton buffer expiry",
                             .bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION,
                             .bgw_start_time = BgWorkerStart_ConsistentState,
                             .bgw_restart_time = 10,
                             .bgw_library_name = "baton",
                             .bgw_function_name = "baton_expire_buffers"};
  RegisterBackgroundWorker(&worker);
}

// A larger kernel page would contain several buffers.
bool is_buffer_expiry_enabled() { return min_buffer_count > 0 && getpagesize() == kKernelPageBytes; }

void record_read_wait(Duration duration) {
  if (!AmAutoVacuumWorkerProcess()) expiry_state->read_wait_ticks += duration.count();
}

uint64_t get_used_buffers_bytes() { return uint64_t{BLCKSZ} * expiry_state->used_buffer_count; }

}  // namespace baton::compute
