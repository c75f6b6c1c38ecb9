// The TOAST values of the next rows on a heap page that is being scanned.

#include <cstring>
#include <utility>

#include "compute/prefetch/prefetch.h"
// clang-format off
#include "compute/prefetch/btree_lookups.h"
// clang-format on

extern "C" {
#include "access/detoast.h"
#include "access/toast_internals.h"
}

namespace baton::compute {
namespace {

/// Positions are offsets in shared buffers. A page's later rows have lower ones.
struct Progress {
  uintptr_t position = 0;
  uintptr_t prefetched_position = 0;
  size_t miss_count = 0;
};

Progress progress;

void prefetch_values(Relation toast_table, varlena* pointer) {
  const uintptr_t position = reinterpret_cast<uintptr_t>(pointer) - reinterpret_cast<uintptr_t>(BufferBlocks);
  if (position >= static_cast<uintptr_t>(NBuffers) * BLCKSZ) return;
  const uintptr_t page_position = position - position % BLCKSZ;
  const uintptr_t previous_position = std::exchange(progress.position, position);
  if (previous_position <= position || previous_position >= page_position + BLCKSZ) {
    progress.prefetched_position = position;
    progress.miss_count /= 2;
    return;
  }
  size_t remaining_count = get_load_distance(++progress.miss_count);
  if (position >= progress.prefetched_position) return;

  run_in_temporary_context([&] {
    Relation* indexes = nullptr;
    int index_count = 0;
    const int valid_index = toast_open_indexes(toast_table, AccessShareLock, &indexes, &index_count);
    BtreeLookups lookups(indexes[valid_index], std::array<Oid, 1>{});
    // The caller's pin keeps the rows in place. Bytes that only resemble a pointer cost one lookup.
    uintptr_t candidate = position;
    while (remaining_count > 0 && candidate > page_position) {
      const char* bytes = BufferBlocks + --candidate;
      if (!VARATT_IS_EXTERNAL_ONDISK(bytes)) continue;
      varatt_external value;
      std::memcpy(&value, VARDATA_EXTERNAL(bytes), sizeof(value));
      if (value.va_toastrelid != RelationGetRelid(toast_table)) continue;
      lookups.add_key({ObjectIdGetDatum(value.va_valueid)});
      --remaining_count;
    }
    progress.prefetched_position = candidate;
    lookups.prefetch_matches(toast_table);
    toast_close_indexes(indexes, index_count, AccessShareLock);
  });
}

}  // namespace

void init_toast_prefetch() { toast_read_hook = prefetch_values; }

}  // namespace baton::compute
