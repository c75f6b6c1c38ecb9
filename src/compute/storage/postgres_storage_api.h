#pragma once

// Include this file last, like compute/postgres_api.h.

#include "compute/shared_memory.h"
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

/// Makes `*elements` point to shared memory before any child process starts. Call it from _PG_init.
/// PostgreSQL's shared memory is a new anonymous mapping, so it is zeroed without being touched.
template <class Element>
void register_zeroed_memory(const char* name, Element** elements, size_t element_count = 1) {
  register_shared_memory(
      name, [=] { return element_count * sizeof(Element); },
      [=](std::span<char> memory) { *elements = reinterpret_cast<Element*>(memory.data()); });
}

/// Like register_zeroed_memory, for locks whose wait event is `name`.
inline void register_locks(const char* name, LWLockPadded** locks, size_t lock_count) {
  register_shared_memory(
      name, [=] { return lock_count * sizeof(LWLockPadded); },
      [=](std::span<char> memory) {
        const int tranche = LWLockNewTrancheId();
        LWLockRegisterTranche(tranche, name);
        *locks = reinterpret_cast<LWLockPadded*>(memory.data());
        for (LWLockPadded& padded : std::span(*locks, lock_count)) LWLockInitialize(&padded.lock, tranche);
      });
}

/// Calls `action` if the page is not in shared buffers, while no process can add it. Returns whether it did.
template <class Action>
bool run_if_not_buffered(const ForkId& fork, BlockNumber block, Action action, LWLockMode mode = LW_SHARED) {
  const RelFileLocator locator = get_locator(fork);
  BufferTag tag;
  InitBufferTag(&tag, &locator, static_cast<ForkNumber>(fork.fork), block);
  const uint32 hash = BufTableHashCode(&tag);
  LWLockAcquire(BufMappingPartitionLock(hash), mode);
  const bool is_absent = BufTableLookup(&tag, hash) < 0;
  if (is_absent) action();
  LWLockRelease(BufMappingPartitionLock(hash));
  return is_absent;
}

inline bool is_page_buffered(const ForkId& fork, BlockNumber block) {
  return !run_if_not_buffered(fork, block, [] {});
}

}  // namespace baton::compute
