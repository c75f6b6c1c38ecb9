#pragma once

// Include this file last, like compute/postgres_api.h.

#include <span>

#include "compute/storage/postgres_storage_api.h"

extern "C" {
#include "storage/prefetch_hooks.h"
#include "utils/memutils.h"
#include "utils/rel.h"
}

namespace baton::compute {

inline constexpr size_t kMaxPrefetchDistance = 128;

/// Returns how many pages or keys to request in advance after `step_count` steps that needed a read. The
/// distance grows with the steps, so an access that ends early requests at most three times its pages.
size_t get_prefetch_distance(size_t step_count);
/// The same for pages that wait in shared buffers for their use.
size_t get_load_distance(size_t step_count);

/// Reads existing blocks of a permanent relation's main fork into shared buffers, in one round trip. Omits
/// those that do not arrive soon, because the caller may never need them.
void load_pages(Relation relation, std::span<const uint32_t> blocks);

/// Calls `action` in a memory context that ends with it.
template <class Action>
void run_in_temporary_context(Action action) {
  MemoryContext context =
      AllocSetContextCreate(CurrentMemoryContext, "baton prefetch", ALLOCSET_DEFAULT_SIZES);
  MemoryContext previous_context = MemoryContextSwitchTo(context);
  action();
  MemoryContextSwitchTo(previous_context);
  MemoryContextDelete(context);
}

}  // namespace baton::compute
