#include "compute/session/shared_heap.h"

#include <sys/mman.h>

#include "compute/shared_memory.h"

#include "compute/postgres_api.h"

extern "C" {
#include "utils/dsa.h"
#include "utils/memutils.h"
}

namespace baton::compute::session {
namespace {

/// Address space; only the pages in use take memory.
constexpr size_t kMaxHeapBytes = size_t{16} << 30;
constexpr size_t kMinHeapBytes = size_t{64} << 20;
constexpr char kHeapName[] = "BatonSessionHeap";

char* heap_start = nullptr;
/// Child processes inherit it from the postmaster.
dsa_area* heap = nullptr;

/// PostgreSQL's dynamic segments are files here, and writes to them would stall during writeback.
void create_heap() {
  size_t size_bytes = kMaxHeapBytes * 2;
  void* memory = MAP_FAILED;
  // The kernel refuses large mappings if vm.overcommit_memory is 2.
  while (memory == MAP_FAILED && size_bytes > kMinHeapBytes) {
    size_bytes /= 2;
    memory =
        mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  }
  if (memory == MAP_FAILED) ereport(FATAL, errmsg("cannot map %zu bytes for session state: %m", size_bytes));
  heap_start = static_cast<char*>(memory);

  const int tranche_id = LWLockNewTrancheId();
  LWLockRegisterTranche(tranche_id, kHeapName);
  const MemoryContext previous_context = MemoryContextSwitchTo(TopMemoryContext);
  heap = dsa_create_in_place(memory, size_bytes, tranche_id, nullptr);
  dsa_set_size_limit(heap, size_bytes);
  MemoryContextSwitchTo(previous_context);
}

}  // namespace

void init_shared_heap() {
  // Lock tranches can be created only once PostgreSQL's shared memory exists.
  register_shared_memory(kHeapName, [] { return size_t{1}; }, [](std::span<char>) { create_heap(); });
}

void* try_allocate_shared(size_t size_bytes) {
  return dsa_get_address(heap, dsa_allocate_extended(heap, size_bytes, DSA_ALLOC_HUGE | DSA_ALLOC_NO_OOM));
}

void* allocate_shared(size_t size_bytes) {
  void* memory = try_allocate_shared(size_bytes);
  if (memory == nullptr) {
    ereport(FATAL, errcode(ERRCODE_OUT_OF_MEMORY), errmsg("out of memory"),
            errdetail("Failed on a request of %zu bytes for session state.", size_bytes));
  }
  return memory;
}

// The heap has one segment, so a dsa_pointer is an offset.
void free_shared(void* memory) { dsa_free(heap, static_cast<char*>(memory) - heap_start); }

}  // namespace baton::compute::session
