#include "compute/storage/catalog_preload.h"

#include <algorithm>
#include <atomic>

#include "compute/storage/fork_sizes.h"
#include "compute/storage/page_reader.h"
#include "compute/storage/preloaded_catalogs.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "catalog/catalog.h"
#include "catalog/pg_tablespace_d.h"
#include "storage/lock.h"
#include "storage/prefetch_hooks.h"
#include "utils/relmapper.h"
}

namespace baton::compute {
namespace {

enum class PreloadState : uint8_t { kNotStarted = 0, kStarted, kFinished };

constexpr size_t kStateCount = 1 << 16;
/// SQL's advisory locks use the classes 1 and 2.
constexpr uint16 kAdvisoryLockClass = 50;

/// Indexed by database OID modulo kStateCount. A collision only omits a preload.
std::atomic<PreloadState>* states = nullptr;

LOCKTAG make_relation_tag(Oid database, Oid relation) {
  LOCKTAG tag;
  SET_LOCKTAG_RELATION(tag, database, relation);
  return tag;
}

/// A rewritten catalog that is not in the relation map has another number, and this fork does not exist.
ForkId guess_main_fork(Oid database, Oid relation) {
  const bool is_shared = database == InvalidOid;
  const RelFileNumber mapped_number = RelationMapOidToFilenumber(relation, is_shared);
  return {is_shared ? GLOBALTABLESPACE_OID : MyDatabaseTableSpace, database,
          RelFileNumberIsValid(mapped_number) ? mapped_number : relation};
}

void load_catalogs(Oid database) {
  if (database != InvalidOid) RelationMapInitializePhase3();
  std::array<PreloadedCatalog, kMaxPreloadedCatalogCount> catalogs;
  std::array<ForkId, kMaxPreloadedCatalogCount> forks;
  size_t catalog_count = 0;
  for (const PreloadedCatalog& catalog : list_preloaded_catalogs()) {
    if (IsSharedRelation(catalog.oid) != (database == InvalidOid)) continue;
    // Without the lock, a page could outlive the truncation of its catalog.
    const LOCKTAG tag = make_relation_tag(database, catalog.oid);
    if (LockAcquire(&tag, AccessShareLock, false, true) == LOCKACQUIRE_NOT_AVAIL) continue;
    forks[catalog_count] = guess_main_fork(database, catalog.oid);
    catalogs[catalog_count++] = catalog;
  }
  prefetch_fork_sizes({forks.data(), catalog_count});

  uint32_t budget_blocks = std::min<uint32_t>(NBuffers, kMaxQueuedBlocks);
  for (size_t index = 0; index < catalog_count; ++index) {
    uint32_t& block_count = catalogs[index].block_count;
    block_count = std::min({block_count, get_fork_size(forks[index]).block_count, budget_blocks});
    budget_blocks -= block_count;
    prefetch_compressed_pages(forks[index], {0, block_count});
  }
  for (size_t index = 0; index < catalog_count; ++index) {
    announce_scan(forks[index], {0, catalogs[index].block_count});
    for (BlockNumber block = 0; block < catalogs[index].block_count; ++block) {
      ReleaseBuffer(ReadBufferWithoutRelcache(get_locator(forks[index]), MAIN_FORKNUM, block, RBM_NORMAL,
                                              nullptr, true));
    }
    const LOCKTAG tag = make_relation_tag(database, catalogs[index].oid);
    LockRelease(&tag, AccessShareLock, false);
  }
}

/// Other connections wait, because each page that one of them read first would cost its own round trip. A
/// failed preload is not repeated, so a damaged page that no statement needs fails one connection at most.
void preload_catalogs(Oid database) {
  std::atomic<PreloadState>& state = states[database % kStateCount];
  if (state == PreloadState::kFinished) return;
  LOCKTAG tag;
  SET_LOCKTAG_ADVISORY(tag, database, 0, 0, kAdvisoryLockClass);
  LockAcquire(&tag, ExclusiveLock, false, false);
  if (state.exchange(PreloadState::kStarted) == PreloadState::kNotStarted) load_catalogs(database);
  state = PreloadState::kFinished;
  LockRelease(&tag, ExclusiveLock, false);
}

}  // namespace

void init_catalog_preload() {
  register_zeroed_memory("baton catalog preload", &states, kStateCount);
  catalog_preload_hook = preload_catalogs;
}

}  // namespace baton::compute
