#include "compute/control/unlogged_pages.h"

#include <filesystem>
#include <optional>

#include "common/units.h"
#include "compute/control/control_session.h"
#include "compute/control/relation_files.h"
#include "compute/spec.h"
#include "compute/storage/omitted_files.h"
#include "compute/storage/page_digests.h"
#include "compute/storage/unlogged_relations.h"
#include "wal/startup/relation_filter.h"
#include "wal/startup/saved_forks.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/xact.h"
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "catalog/storage_xlog.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "utils/relfilenumbermap.h"
}

namespace baton::compute {
namespace {

constexpr BlockNumber kProgressBlockCount = 128;
/// No suspension or automatic move copies more than this.
constexpr uint64_t kMaxEarlyCopyBytes = 256 * kMiB;

RelFileLocator make_locator(const RelationFile& file) {
  return {file.tablespace, file.database, file.relation};
}

/// Returns nullopt if the main fork has no local file. Needs no lock on the relation.
std::optional<uint64_t> find_main_fork_bytes(const RelationFile& file) {
  const std::string path = relpathperm(make_locator(file), MAIN_FORKNUM);
  std::optional<uint64_t> total_bytes;
  for (int segment = 0;; ++segment) {
    std::error_code error;
    const uint64_t size_bytes =
        std::filesystem::file_size(segment == 0 ? path : path + "." + std::to_string(segment), error);
    if (error == std::errc::no_such_file_or_directory) return total_bytes;
    if (error) ereport(FATAL, errmsg("cannot stat \"%s\": %s", path.c_str(), error.message().c_str()));
    total_bytes = total_bytes.value_or(0) + size_bytes;
  }
}

/// Logs the pages that differ from those on the page servers. The free space map and the visibility map are
/// only hints, which the next vacuum rebuilds.
void log_main_fork(RelFileLocator locator, BlockNumber block_count, void (*report_progress)()) {
  const ForkId fork = make_fork_id(locator, MAIN_FORKNUM);
  if (const uint32_t digest_count = count_page_digests(fork);
      digest_count == 0 || digest_count > block_count) {
    // This record empties the page servers' fork.
    remove_page_digests(fork);
    log_smgrcreate(&locator, MAIN_FORKNUM);
  }
  BufferAccessStrategy strategy = GetAccessStrategy(BAS_BULKREAD);
  for (BlockNumber block = 0; block < block_count; ++block) {
    if (block % kProgressBlockCount == 0) report_progress();
    CHECK_FOR_INTERRUPTS();
    const Buffer buffer =
        ReadBufferWithoutRelcache(locator, MAIN_FORKNUM, block, RBM_NORMAL, strategy, false);
    // Logging sets the LSN, which the buffer must keep in case this primary continues.
    PGAlignedBlock copy;
    LockBuffer(buffer, BUFFER_LOCK_SHARE);
    std::memcpy(copy.data, BufferGetPage(buffer), BLCKSZ);
    UnlockReleaseBuffer(buffer);
    if (update_page_digest(fork, block, copy.data))
      log_newpage(&locator, MAIN_FORKNUM, block, copy.data, false);
  }
  FreeAccessStrategy(strategy);
}

/// Skips a relation that is being created, truncated or dropped, or that exceeds `max_bytes`. Returns the
/// size of a logged one.
uint64_t log_relation_in_use(const RelationFile& file, uint64_t max_bytes) {
  const Oid relation_id = RelidByRelfilenumber(file.tablespace, file.relation);
  if (!OidIsValid(relation_id) || !ConditionalLockRelationOid(relation_id, AccessShareLock)) return 0;
  const bool is_current = RelidByRelfilenumber(file.tablespace, file.relation) == relation_id;
  uint64_t size_bytes = is_current ? find_main_fork_bytes(file).value_or(0) : 0;
  if (size_bytes > max_bytes) size_bytes = 0;
  if (size_bytes > 0) log_main_fork(make_locator(file), size_bytes / BLCKSZ, [] {});
  UnlockRelationOid(relation_id, AccessShareLock);
  return size_bytes;
}

}  // namespace

void measure_unlogged_relations(proto::ControlStatus& status) {
  uint64_t total_bytes = 0;
  for (const RelationFile& file : list_relation_files("_init"))
    total_bytes += find_main_fork_bytes(file).value_or(0);
  status.set_unlogged_bytes(total_bytes);
  status.set_remote_unlogged_bytes(wal::measure_pending_download_bytes("."));
  status.set_has_unlogged_relations(total_bytes > 0 || !get_saved_block_counts().empty());
}

void save_unlogged_relations(proto::CleanStopState& state) {
  SavedBlockCounts block_counts = get_saved_block_counts();
  // Forgets the relations that earlier terms dropped.
  std::erase_if(block_counts, [](const auto& entry) {
    return !wal::may_contain_relation(get_omitted_files().unlogged_filter(), entry.first[2]);
  });
  for (const RelationFile& file : list_relation_files("_init")) {
    const std::optional<uint64_t> size_bytes = find_main_fork_bytes(file);
    if (!size_bytes) continue;
    block_counts[{file.tablespace, file.database, file.relation}] = *size_bytes / BLCKSZ;
    log_main_fork(make_locator(file), *size_bytes / BLCKSZ, report_command_progress);
  }
  for (const auto& [key, block_count] : block_counts) {
    proto::CleanStopState::UnloggedRelation& relation = *state.add_unlogged_relations();
    relation.set_tablespace(key[0]);
    relation.set_database(key[1]);
    relation.set_relation(key[2]);
    relation.set_block_count(block_count);
  }
  state.set_unlogged_lsn(GetFakeLSNForUnloggedRel());
}

void log_unlogged_relations_early() {
  const bool is_in_transaction = IsTransactionState();
  MemoryContext context = CurrentMemoryContext;
  if (!is_in_transaction) StartTransactionCommand();
  uint64_t remaining_bytes = kMaxEarlyCopyBytes;
  for (const RelationFile& file : list_relation_files("_init")) {
    if (file.database == MyDatabaseId) remaining_bytes -= log_relation_in_use(file, remaining_bytes);
  }
  if (!is_in_transaction) CommitTransactionCommand();
  MemoryContextSwitchTo(context);
}

void restore_unlogged_relations(const proto::CleanStopState& state) {
  for (const proto::CleanStopState::UnloggedRelation& relation : state.unlogged_relations()) {
    get_saved_block_counts()[{relation.tablespace(), relation.database(), relation.relation()}] =
        relation.block_count();
  }
  // GiST compares new values of this counter with the old ones in its pages, and with the pages' real LSNs.
  bool is_found = false;
  static_cast<ControlFileData*>(ShmemInitStruct("Control File", sizeof(ControlFileData), &is_found))
      ->unloggedLSN = std::max(state.unlogged_lsn(), get_spec().start_lsn());
}

}  // namespace baton::compute
