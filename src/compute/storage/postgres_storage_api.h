#pragma once

// Include this file last, like compute/postgres_api.h.

#include "compute/storage/fork_id.h"
// clang-format off
#include "compute/postgres_api.h"
// clang-format on

extern "C" {
#include "access/xloginsert.h"
#include "access/xlogutils.h"
#include "storage/buf_internals.h"
#include "storage/bufpage.h"
#include "storage/smgr.h"
}

namespace baton::compute {

inline ForkId make_fork_id(const RelFileLocator& locator, ForkNumber fork) {
  return {locator.spcOid, locator.dbOid, locator.relNumber, static_cast<uint32_t>(fork)};
}

inline ForkId make_fork_id(SMgrRelation relation, ForkNumber fork) {
  return make_fork_id(relation->smgr_rlocator.locator, fork);
}

inline RelFileLocator get_locator(const ForkId& fork) {
  return {fork.tablespace, fork.database, fork.relation};
}

/// Returns the path that the fork would have in a data directory, in the current memory context.
inline char* get_fork_path(const ForkId& fork) {
  return relpathperm(get_locator(fork), static_cast<ForkNumber>(fork.fork));
}

/// Call it from shmem_startup_hook. PostgreSQL's shared memory is a new anonymous mapping, so it is zeroed
/// without being touched.
template <class Element>
Element* allocate_zeroed_shared_memory(const char* name, size_t element_count = 1) {
  bool is_found = false;
  return static_cast<Element*>(ShmemInitStruct(name, element_count * sizeof(Element), &is_found));
}

/// Calls `action` if the page is not in shared buffers, while no process can add it. Returns whether it did.
template <class Action>
bool run_if_not_buffered(const ForkId& fork, BlockNumber block, Action action) {
  const RelFileLocator locator = get_locator(fork);
  BufferTag tag;
  InitBufferTag(&tag, &locator, static_cast<ForkNumber>(fork.fork), block);
  const uint32 hash = BufTableHashCode(&tag);
  LWLockAcquire(BufMappingPartitionLock(hash), LW_SHARED);
  const bool is_absent = BufTableLookup(&tag, hash) < 0;
  if (is_absent) action();
  LWLockRelease(BufMappingPartitionLock(hash));
  return is_absent;
}

}  // namespace baton::compute
