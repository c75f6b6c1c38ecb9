#include "compute/storage/storage_manager.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "compute/buffer_expiry.h"
#include "compute/full_disk.h"
#include "compute/log/unlogged_creations.h"
#include "compute/storage/file_cache.h"
#include "compute/storage/fork_sizes.h"
#include "compute/storage/page_digests.h"
#include "compute/storage/page_reader.h"
#include "compute/storage/page_verifier.h"
#include "compute/storage/partition_prefetch.h"
#include "compute/storage/remote_calls.h"
#include "compute/storage/replica_redo.h"
#include "compute/storage/sequence_page.h"
#include "compute/storage/shared_state.h"
#include "compute/storage/spill_file.h"
#include "compute/storage/storage_quota.h"
#include "compute/storage/unlogged_relations.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/gist.h"
#include "access/nbtree.h"
#include "catalog/pg_class.h"
#include "catalog/pg_control.h"
#include "commands/tablespace.h"
#include "storage/md.h"
}

namespace baton::compute {
namespace {

/// Temporary relations are local, and so are unlogged ones, which alone have a main fork file.
bool has_local_files(const RelFileLocatorBackend& locator) {
  if (RelFileLocatorBackendIsTemp(locator)) return true;
  if (storage.is_replica) return false;
  const ForkId fork = make_fork_id(locator.locator, MAIN_FORKNUM);
  if (storage.size_cache->find_size(fork).value_or(ForkSize()).exists) return false;
  char* path = get_fork_path(fork);
  const bool exists = access(path, F_OK) == 0;
  if (!exists && errno != ENOENT) {
    ereport(ERROR, errcode_for_file_access(), errmsg("cannot access \"%s\": %m", path));
  }
  pfree(path);
  return exists;
}

/// Returns whether the relation is unlogged and has not been used since this primary started.
bool needs_materialization(SMgrRelation relation) {
  return relation->smgr_persistence == 0 && !has_local_files(relation->smgr_rlocator) &&
         is_inherited_unlogged_relation(make_fork_id(relation, MAIN_FORKNUM));
}

bool is_local(SMgrRelation relation) {
  if (relation->smgr_persistence == 0) {
    const ForkId fork = make_fork_id(relation, MAIN_FORKNUM);
    const bool has_files = has_local_files(relation->smgr_rlocator);
    const bool is_inherited = !has_files && is_inherited_unlogged_relation(fork);
    if (is_inherited) materialize_unlogged_relation(fork);
    relation->smgr_persistence =
        has_files || is_inherited ? RELPERSISTENCE_UNLOGGED : RELPERSISTENCE_PERMANENT;
  }
  return relation->smgr_persistence != RELPERSISTENCE_PERMANENT;
}

/// Returns an LSN at or beyond the end of the record that causes the current call.
Lsn get_change_lsn() { return storage.is_replica ? get_replaying_lsn() : Lsn(GetXLogInsertEndRecPtr()); }

Lsn get_page_lsn(const void* page) { return Lsn(PageGetLSN(static_cast<Page>(const_cast<void*>(page)))); }

/// Logs a reference to `block`. Stock redo applies an image and ignores a reference without one.
Lsn log_block(const ForkId& fork, BlockNumber block, Page page, uint8 flags) {
  RelFileLocator locator = get_locator(fork);
  XLogBeginInsert();
  XLogRegisterBlock(0, &locator, static_cast<ForkNumber>(fork.fork), block, page, flags);
  return Lsn(XLogInsert(RM_XLOG_ID, XLOG_FPI_FOR_HINT));
}

/// PostgreSQL does not log extensions, so a page server would not know the blocks that are still empty.
void extend_fork(const ForkId& fork, BlockNumber block_count) {
  static PGAlignedBlock unused_page;
  if (storage.is_replica) {
    record_minimum_size(fork, block_count, get_replaying_lsn());
  } else {
    record_extension(fork, block_count, log_block(fork, block_count - 1, unused_page.data, REGBUF_NO_IMAGE));
  }
}

/// Returns whether `page` is a B-tree leaf whose unlogged LP_DEAD hints are worth an image. Without them,
/// each lookup of a frequently updated row reads the heap page of every dead version until the next vacuum.
bool has_many_dead_items(Page page) {
  constexpr int kMinDeadItemCount = 16;
  if (PageIsNew(page) || PageGetSpecialSize(page) != sizeof(BTPageOpaqueData)) return false;
  const BTPageOpaqueData* opaque = BTPageGetOpaque(page);
  // Hash and GiST pages have their page identifier in place of the cycle id.
  if (opaque->btpo_cycleid > MAX_BT_CYCLE_ID || !P_ISLEAF(opaque) || !P_HAS_GARBAGE(opaque)) return false;
  int dead_count = 0;
  for (OffsetNumber offset = FirstOffsetNumber; offset <= PageGetMaxOffsetNumber(page); ++offset) {
    ItemId item = PageGetItemId(page, offset);
    if (!ItemIdIsDead(item)) continue;
    auto* tuple = reinterpret_cast<IndexTuple>(PageGetItem(page, item));
    dead_count += BTreeTupleIsPosting(tuple) ? BTreeTupleGetNPosting(tuple) : 1;
  }
  // A checkpoint writes every dirty leaf, and its images serve only the next compute.
  return dead_count >= kMinDeadItemCount &&
         (!AmCheckpointerProcess() || 2 * dead_count >= PageGetMaxOffsetNumber(page));
}

/// Logs what PostgreSQL does not, as a page leaves shared buffers: the free space map, and B-tree hints.
/// Returns the LSN of the page's last change.
Lsn log_unlogged_changes(const ForkId& fork, BlockNumber block, const void* page) {
  const bool has_hints = fork.fork == MAIN_FORKNUM && !needs_spill(fork, page) &&
                         has_many_dead_items(static_cast<Page>(const_cast<void*>(page)));
  if (storage.is_replica || (fork.fork != FSM_FORKNUM && !has_hints)) return get_page_lsn(page);
  PGAlignedBlock copy;
  std::memcpy(copy.data, page, BLCKSZ);
  // Only a further hint sets the flag again, so the same hints are not logged at each eviction.
  if (has_hints) BTPageGetOpaque(copy.data)->btpo_flags &= ~BTP_HAS_GARBAGE;
  return log_block(fork, block, copy.data, REGBUF_FORCE_IMAGE | (has_hints ? REGBUF_STANDARD : 0));
}

/// Makes a later read return `page`, whose last change is logged at `lsn` unless it needs spilling.
void store_page(const ForkId& fork, BlockNumber block, const void* page, Lsn lsn) {
  if (storage.is_replica) record_replica_write(fork, block, lsn);
  storage.shared->last_written_lsns.raise_page_lsn(fork, block, lsn);
  invalidate_outdated_page(fork, block, lsn);
  if (needs_spill(fork, page)) {
    invalidate_cached_page(fork, block);
    spill_page(fork, block, page);
  } else {
    remove_spilled_pages(fork, block, block + 1, ERROR);
  }
}

void close_fork(SMgrRelation relation, ForkNumber fork) {
  mdclose(relation, fork);
  relation->smgr_persistence = 0;
}

void create_fork(SMgrRelation relation, ForkNumber fork_number, bool is_redo) {
  // Redo calls this for every block; a replica learns of new forks from the records.
  if (storage.is_replica) return;
  const ForkId fork = make_fork_id(relation, fork_number);
  if (is_local(relation)) {
    // A dropped database with the same OID may have left an entry.
    if (!SmgrIsTemp(relation)) storage.size_cache->set_size(fork, std::nullopt);
    mdcreate(relation, fork_number, is_redo);
  } else {
    TablespaceCreateDbspace(fork.tablespace, fork.database, is_redo);
    record_creation(fork, get_change_lsn());
    record_storage_creation(fork);
  }
  if (fork_number == INIT_FORKNUM) record_unlogged_creation();
}

bool has_fork(SMgrRelation relation, ForkNumber fork) {
  // The answer needs no download.
  if (needs_materialization(relation)) return fork == MAIN_FORKNUM || fork == INIT_FORKNUM;
  return is_local(relation) ? mdexists(relation, fork) : get_fork_size(make_fork_id(relation, fork)).exists;
}

void unlink_fork(RelFileLocatorBackend locator, ForkNumber fork_number, bool is_redo) {
  // This runs after the commit, when errors are not allowed, and md.c accepts missing files. It leaves an
  // empty main fork until the next checkpoint only if there was one.
  const ForkId fork = make_fork_id(locator.locator, fork_number);
  const bool is_temporary = RelFileLocatorBackendIsTemp(locator);
  char* path = relpath(locator, fork_number);
  if (is_temporary || access(path, F_OK) == 0) mdunlink(locator, fork_number, is_redo);
  pfree(path);
  if (is_temporary) return;
  if (fork_number == MAIN_FORKNUM) {
    remove_page_digests(fork);
    record_saved_relation_drop(fork);
  }
  record_drop(fork, get_change_lsn());
  record_storage_reduction();
  remove_spilled_pages(fork, 0, InvalidBlockNumber, WARNING);
}

void check_block_count(const ForkId& fork, uint64_t block_count) {
  if (block_count < InvalidBlockNumber) return;
  ereport(ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED),
          errmsg("cannot extend %s beyond %u blocks", get_fork_path(fork), MaxBlockNumber));
}

/// An eviction cannot fail the statement whose pages it writes to the local disk, so their extension does.
void check_local_space(SMgrRelation relation, ForkNumber fork_number, BlockNumber block_count) {
  const size_t size_bytes = size_t{block_count} * BLCKSZ;
  if (!is_local(relation)) {
    if (has_spilled_pages(make_fork_id(relation, fork_number)))
      check_disk_growth("build an index", size_bytes);
  } else if (!SmgrIsTemp(relation) && !InRecovery) {
    check_disk_growth("extend an unlogged relation", size_bytes);
  }
}

void extend_with_page(SMgrRelation relation, ForkNumber fork_number, BlockNumber block, const void* page,
                      bool skip_fsync) {
  check_local_space(relation, fork_number, 1);
  if (is_local(relation)) return mdextend(relation, fork_number, block, page, skip_fsync);
  const ForkId fork = make_fork_id(relation, fork_number);
  check_block_count(fork, uint64_t{block} + 1);
  // CREATE DATABASE and hash indexes write only the last block of an extension.
  const std::optional<ForkSize> size = storage.size_cache->find_size(fork);
  const BlockNumber added_block_count = 1 + (size ? block - std::min(block, size->block_count) : 0);
  if (fork_number == MAIN_FORKNUM)
    check_storage_quota(fork, block + 1 - added_block_count, added_block_count);
  const Lsn lsn = get_page_lsn(page);
  store_page(fork, block, page, lsn);
  if (lsn.value > GistBuildLSN) {
    record_extension(fork, block + 1, lsn);
  } else {
    extend_fork(fork, block + 1);
  }
  record_storage_growth(added_block_count);
}

void extend_with_zeros(SMgrRelation relation, ForkNumber fork_number, BlockNumber block, int block_count,
                       bool skip_fsync) {
  check_local_space(relation, fork_number, block_count);
  if (is_local(relation)) return mdzeroextend(relation, fork_number, block, block_count, skip_fsync);
  const ForkId fork = make_fork_id(relation, fork_number);
  check_block_count(fork, uint64_t{block} + block_count);
  if (fork_number == MAIN_FORKNUM) check_storage_quota(fork, block, block_count);
  extend_fork(fork, block + block_count);
  record_storage_growth(block_count);
}

bool prefetch_blocks(SMgrRelation relation, ForkNumber fork, BlockNumber block, int block_count) {
  if (is_local(relation)) return mdprefetch(relation, fork, block, block_count);
  prefetch_pages(make_fork_id(relation, fork), {block, static_cast<uint32_t>(block_count)});
  return true;
}

[[noreturn]] void raise_missing_fork_error(const ForkId& fork) {
  ereport(ERROR, errcode(ERRCODE_UNDEFINED_FILE),
          errmsg("relation %s does not exist on the page server", get_fork_path(fork)));
  pg_unreachable();
}

/// Fails where md.c would. A caller that got zeros could use the block, which a later extension then
/// allocates again.
void check_block_exists(const ForkId& fork, BlockNumber block) {
  // A replica's redo extends the map forks without WAL, so only an evictable cache entry has their sizes.
  if (InRecovery || (storage.is_replica && fork.fork != MAIN_FORKNUM)) return;
  const ForkSize size = get_fork_size(fork);
  if (!size.exists) raise_missing_fork_error(fork);
  if (block < size.block_count) return;
  // Unlike in md.c, zero_damaged_pages does not apply: a write of this block would not extend the fork.
  ereport(ERROR, errcode(ERRCODE_DATA_CORRUPTED),
          errmsg("could not read blocks %u..%u in file \"%s\": it has only %u blocks", block, block,
                 get_fork_path(fork), size.block_count));
}

void read_blocks(SMgrRelation relation, ForkNumber fork_number, BlockNumber first_block, void** buffers,
                 BlockNumber block_count) {
  if (is_local(relation)) return mdreadv(relation, fork_number, first_block, buffers, block_count);
  const ForkId fork = make_fork_id(relation, fork_number);
  prefetch_next_partitions(fork, first_block);
  const bool is_timed = is_buffer_expiry_enabled();
  const TimePoint start_time = is_timed ? Clock::now() : TimePoint();
  read_pages(fork, {first_block, block_count}, buffers);
  if (is_timed) record_read_wait(Clock::now() - start_time);
  if (first_block == 0 && fork_number == MAIN_FORKNUM && !storage.is_replica)
    restore_exact_sequence_value(static_cast<char*>(buffers[0]));
  // Page servers return zeros beyond the end, so no other page costs a request for the size.
  for (BlockNumber index = 0; index < block_count; ++index) {
    if (PageIsNew(static_cast<Page>(buffers[index]))) check_block_exists(fork, first_block + index);
  }
}

void write_blocks(SMgrRelation relation, ForkNumber fork_number, BlockNumber first_block, const void** pages,
                  BlockNumber block_count, bool skip_fsync) {
  // A process that evicts a buffer may not have handled the invalidation of a dropped relation whose
  // number this one reuses. A relation with a page to write has been materialized.
  relation->smgr_persistence =
      has_local_files(relation->smgr_rlocator) ? RELPERSISTENCE_UNLOGGED : RELPERSISTENCE_PERMANENT;
  if (is_local(relation)) return mdwritev(relation, fork_number, first_block, pages, block_count, skip_fsync);
  const ForkId fork = make_fork_id(relation, fork_number);
  for (BlockNumber index = 0; index < block_count; ++index) {
    const BlockNumber block = first_block + index;
    const void* page = pages[index];
    store_page(fork, block, page, log_unlogged_changes(fork, block, page));
    if (storage_settings.verify_pages && fork_number != FSM_FORKNUM && !needs_spill(fork, page)) {
      verify_page(fork, block, page);
    }
  }
}

BlockNumber get_block_count(SMgrRelation relation, ForkNumber fork_number) {
  if (is_local(relation)) return mdnblocks(relation, fork_number);
  const ForkId fork = make_fork_id(relation, fork_number);
  const ForkSize size = get_fork_size(fork);
  // Page servers learn of the other forks only when they are extended.
  if (!size.exists && fork_number == MAIN_FORKNUM && !InRecovery) raise_missing_fork_error(fork);
  return size.block_count;
}

/// Runs in a critical section, after get_block_count has set the persistence.
void truncate_fork(SMgrRelation relation, ForkNumber fork_number, BlockNumber old_block_count,
                   BlockNumber block_count) {
  if (is_local(relation)) return mdtruncate(relation, fork_number, old_block_count, block_count);
  const ForkId fork = make_fork_id(relation, fork_number);
  record_truncation(fork, std::min(old_block_count, block_count), get_change_lsn());
  record_storage_reduction();
  remove_spilled_pages(fork, block_count, InvalidBlockNumber, ERROR);
}

/// Page servers omit unlogged relations from a size, and PostgreSQL finds only those that have local files.
uint64_t count_saved_blocks(Oid database, Oid tablespace) {
  uint64_t total_block_count = 0;
  for (const auto& [id, block_count] : get_saved_block_counts()) {
    const RelFileLocator locator = {id[0], id[1], id[2]};
    if ((database == InvalidOid || database == locator.dbOid) &&
        (tablespace == InvalidOid || tablespace == locator.spcOid) &&
        !has_local_files({locator, INVALID_PROC_NUMBER}) &&
        is_inherited_unlogged_relation(make_fork_id(locator, MAIN_FORKNUM)))
      total_block_count += block_count;
  }
  return total_block_count;
}

SMgrUsage get_usage(Oid database, Oid tablespace) {
  const StorageUsage usage = fetch_storage_usage(database, tablespace);
  const uint64_t block_count = usage.block_count + count_saved_blocks(database, tablespace);
  return {static_cast<int64>(block_count * BLCKSZ), static_cast<int64>(usage.fork_count)};
}

// No local file outlives the compute, so nothing is synced.
constexpr f_smgr kStorageManager = {
    .smgr_init = mdinit,
    .smgr_open = mdopen,
    .smgr_close = close_fork,
    .smgr_create = create_fork,
    .smgr_exists = has_fork,
    .smgr_unlink = unlink_fork,
    .smgr_extend = extend_with_page,
    .smgr_zeroextend = extend_with_zeros,
    .smgr_prefetch = prefetch_blocks,
    .smgr_readv = read_blocks,
    .smgr_writev = write_blocks,
    .smgr_writeback = [](SMgrRelation, ForkNumber, BlockNumber, BlockNumber) {},
    .smgr_nblocks = get_block_count,
    .smgr_truncate = truncate_fork,
    .smgr_immedsync = [](SMgrRelation, ForkNumber) {},
    .smgr_registersync = [](SMgrRelation, ForkNumber) {},
    .smgr_usage = get_usage,
};

}  // namespace

void install_storage_manager() { smgr_hook = &kStorageManager; }

}  // namespace baton::compute
