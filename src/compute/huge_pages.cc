#include "compute/huge_pages.h"

#include <link.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <span>

#include "common/units.h"
#include "compute/buffer_expiry.h"

#include "compute/worker_sleep.h"

extern "C" {
#include "postmaster/bgworker.h"
#include "storage/buf_internals.h"
#include "storage/pg_shmem.h"
#include "tcop/tcopprot.h"
}

namespace baton::compute {
namespace {

/// Linux 6.1 has MADV_COLLAPSE, but glibc 2.36 does not define it.
constexpr int kCollapseAdvice = 25;
constexpr size_t kHugePageBytes = 2 * kMiB;
/// A compute that uses fewer buffers keeps small pages, and so allocates only what it touches.
constexpr size_t kMinUsedBytes = 128 * kMiB;
/// How far allocation runs ahead of the used buffers.
constexpr size_t kLookaheadBytes = 64 * kMiB;
constexpr Duration kIdleInterval = 1s;
constexpr Duration kGrowthInterval = 100ms;
constexpr int kMaxAttemptCount = 5;

/// A failure leaves small pages: the kernel lacks support or free huge pages, or a page stays locked.
void collapse_range(uintptr_t start, uintptr_t end) {
  for (uintptr_t address = start; address + kHugePageBytes <= end; address += kHugePageBytes) {
    auto* page = reinterpret_cast<char*>(address);  // NOLINT(performance-no-int-to-ptr)
    // The kernel collapses only a range that has at least one page.
    madvise(page, 1, MADV_POPULATE_READ);
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      if (madvise(page, kHugePageBytes, kCollapseAdvice) == 0 || errno != EAGAIN) break;
    }
  }
}

/// The server's program is the first object. All computes of a machine share the result in the page cache.
int collapse_code(dl_phdr_info* object, size_t /*size_bytes*/, void* /*argument*/) {
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
    const uintptr_t start = object->dlpi_addr + segment.p_vaddr;
    collapse_range(TYPEALIGN(kHugePageBytes, start), start + segment.p_memsz);
  }
  return 1;
}

/// PostgreSQL takes buffers into use in index order. Returns the count that it has taken, at least
/// `known_count`.
int count_used_buffers(int known_count) {
  int used_count = known_count;
  const int end_index = std::min<int64_t>(NBuffers, known_count + int64_t{kLookaheadBytes / BLCKSZ});
  for (int index = known_count; index < end_index; ++index) {
    if (GetBufferDescriptor(index)->freeNext == FREENEXT_NOT_IN_LIST) used_count = index + 1;
  }
  return used_count;
}

bool uses_huge_pages() {
  return huge_pages != HUGE_PAGES_OFF && !is_buffer_expiry_enabled() &&
         size_t{BLCKSZ} * NBuffers > kMinUsedBytes;
}

uintptr_t get_buffer_address(size_t index) {
  return reinterpret_cast<uintptr_t>(BufferBlocks) + index * BLCKSZ;
}

}  // namespace

extern "C" PGDLLEXPORT void baton_collapse_huge_pages(Datum /*argument*/) {
  pqsignal(SIGTERM, die);
  BackgroundWorkerUnblockSignals();
  int used_count = 0;
  const auto wait_for_growth = [&] {
    const int previous_count = used_count;
    for (Duration interval = kGrowthInterval; (used_count = count_used_buffers(used_count)) == previous_count;
         interval = std::min(2 * interval, kIdleInterval)) {
      sleep_in_worker(interval);
    }
  };
  while (size_t{BLCKSZ} * used_count < kMinUsedBytes) wait_for_growth();
  dl_iterate_phdr(collapse_code, nullptr);

  // The shared memory that is in use begins with the main LWLock array and ends with the extensions' state.
  const uintptr_t buffers_end = TYPEALIGN_DOWN(kHugePageBytes, get_buffer_address(NBuffers));
  uintptr_t collapsed_end = TYPEALIGN_DOWN(kHugePageBytes, MainLWLockArray);
  collapse_range(buffers_end, reinterpret_cast<uintptr_t>(ShmemAllocNoError(0)));
  while (true) {
    const uintptr_t end = std::min(
        buffers_end, TYPEALIGN_DOWN(kHugePageBytes, get_buffer_address(used_count) + kLookaheadBytes));
    collapse_range(std::exchange(collapsed_end, end), end);
    if (end == buffers_end) return;
    CHECK_FOR_INTERRUPTS();
    wait_for_growth();
  }
}

void preallocate_huge_pages(absl::FunctionRef<bool(size_t allocated_buffer_count)> should_continue) {
  if (!uses_huge_pages()) return;
  const uintptr_t buffers_end = TYPEALIGN_DOWN(kHugePageBytes, get_buffer_address(NBuffers));
  const auto collapse_in_steps = [&](uintptr_t start, uintptr_t end) {
    for (; start + kHugePageBytes <= end; start += kHugePageBytes) {
      const bool is_in_buffers = start > get_buffer_address(0) && start < buffers_end;
      if (!should_continue(is_in_buffers ? (start - get_buffer_address(0)) / BLCKSZ : 0)) return;
      collapse_range(start, start + kHugePageBytes);
    }
  };
  collapse_in_steps(buffers_end, reinterpret_cast<uintptr_t>(ShmemAllocNoError(0)));
  collapse_in_steps(TYPEALIGN_DOWN(kHugePageBytes, MainLWLockArray), buffers_end);
}

void init_huge_pages() {
  if (!uses_huge_pages()) return;
  BackgroundWorker worker = {
      .bgw_name = "baton huge pages",
      .bgw_type = "baton huge pages",
      .bgw_flags = BGWORKER_SHMEM_ACCESS,
      .bgw_start_time = BgWorkerStart_ConsistentState,
      .bgw_restart_time = BGW_NEVER_RESTART,
      .bgw_library_name = "baton",
      .bgw_function_name = "baton_collapse_huge_pages",
  };
  RegisterBackgroundWorker(&worker);
}

}  // namespace baton::compute
