// The worker has no error handler: an error exits the process and unwinds no frame.

#include "compute/buffer_expiry.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <vector>

#include "compute/shared_memory.h"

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

int min_buffer_count = 0;
int window_seconds = 0;
std::atomic<int>* used_buffer_count = nullptr;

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
  const bool is_locked = LWLockConditionalAcquire(content_lock, LW_SHARED);
  if (is_locked) {
    FlushOneBuffer(buffer);
    LWLockRelease(content_lock);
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

class BufferExpiry {
 public:
  void run_pass() {
    // The previous count may lag the growth since then, which only delays an eviction.
    surplus_count_ = *used_buffer_count - min_buffer_count;
    int used_count = 0;
    for (int index = 0; index < NBuffers; index += kChunkBufferCount) {
      const int previous_surplus_count = surplus_count_;
      used_count += expire_chunk(index, std::min(index + kChunkBufferCount, NBuffers));
      CHECK_FOR_INTERRUPTS();
      if (surplus_count_ != previous_surplus_count)
        pg_usleep(kEvictionPause / 1us * (previous_surplus_count - surplus_count_) / kChunkBufferCount);
    }
    *used_buffer_count = used_count;
    // This process handles no invalidation, so it must not keep the files of unlogged relations open.
    smgrdestroyall();
  }

 private:
  /// Returns the count of the range's buffers that still have memory.
  int expire_chunk(int start_index, int end_index) {
    std::array<unsigned char, kChunkBufferCount * kKernelPagesPerBuffer> residency{};
    if (mincore(get_buffer_memory(start_index), size_t{BLCKSZ} * (end_index - start_index),
                residency.data()) != 0)
      ereport(ERROR, errmsg("cannot determine which shared buffers are resident: %m"));
    const auto is_resident = [&](int index) {
      return (residency[(index - start_index) * kKernelPagesPerBuffer] & 1) != 0;
    };
    // An eviction can raise an error, which would not release the pins of pin_empty_buffer.
    for (int index = start_index; index < end_index; ++index) {
      if (is_resident(index)) expire_page(index);
    }
    int used_count = 0;
    int pinned_start_index = start_index;
    for (int index = start_index; index < end_index; ++index) {
      if (is_resident(index) && pin_empty_buffer(GetBufferDescriptor(index))) continue;
      used_count += is_resident(index);
      free_buffers(std::exchange(pinned_start_index, index + 1), index);
    }
    free_buffers(pinned_start_index, end_index);
    return used_count;
  }

  void expire_page(int index) {
    BufferDesc* buffer = GetBufferDescriptor(index);
    uint8_t& idle_count = idle_pass_counts_[index];
    idle_count = age_buffer(buffer) ? 0 : std::min(idle_count + 1, kPassesPerWindow);
    if (idle_count < kPassesPerWindow || surplus_count_ <= 0) return;
    evict_page(buffer);
    --surplus_count_;
  }

  std::vector<uint8_t> idle_pass_counts_ = std::vector<uint8_t>(NBuffers);
  /// The used buffers beyond baton.min_buffers.
  int surplus_count_ = 0;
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
  while (true) {
    expiry.run_pass();
    const TimePoint end_time = Clock::now();
    const auto get_delay = [&] {
      return end_time + 1000ms * window_seconds / kPassesPerWindow - Clock::now();
    };
    for (Duration delay = get_delay(); delay > 0ms; delay = get_delay()) {
      sleep_in_worker(delay + 1ms);
      if (!ConfigReloadPending) continue;
      ConfigReloadPending = false;
      ProcessConfigFile(PGC_SIGHUP);
    }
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
  register_shared_state("baton buffer expiry", &used_buffer_count);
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

uint64_t get_used_buffers_bytes() { return uint64_t{BLCKSZ} * *used_buffer_count; }

}  // namespace baton::compute
