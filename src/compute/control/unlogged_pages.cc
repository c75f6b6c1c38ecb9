#include "compute/control/unlogged_pages.h"

#include <filesystem>
#include <optional>

#include "compute/control/control_session.h"
#include "compute/control/relation_files.h"
#include "compute/spec.h"
#include "compute/storage/omitted_files.h"
#include "compute/storage/unlogged_relations.h"
#include "wal/startup/relation_filter.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xloginsert.h"
#include "catalog/pg_control.h"
#include "catalog/storage_xlog.h"
#include "storage/bufmgr.h"
}

namespace baton::compute {
namespace {

constexpr BlockNumber kProgressBlockCount = 128;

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

/// The free space map and the visibility map are only hints, which the next vacuum rebuilds.
void log_main_fork(RelFileLocator locator, BlockNumber block_count, BufferAccessStrategy strategy) {
  log_smgrcreate(&locator, MAIN_FORKNUM);
  for (BlockNumber block = 0; block < block_count; ++block) {
    if (block % kProgressBlockCount == 0) report_command_progress();
    CHECK_FOR_INTERRUPTS();
    const Buffer buffer =
        ReadBufferWithoutRelcache(locator, MAIN_FORKNUM, block, RBM_NORMAL, strategy, false);
    // Logging sets the LSN, which the buffer must keep in case this primary resumes.
    PGAlignedBlock copy;
    std::memcpy(copy.data, BufferGetPage(buffer), BLCKSZ);
    ReleaseBuffer(buffer);
    log_newpage(&locator, MAIN_FORKNUM, block, copy.data, false);
  }
}

}  // namespace

void measure_unlogged_relations(proto::ControlStatus& status) {
  uint64_t total_bytes = 0;
  for (const RelationFile& file : list_relation_files("_init"))
    total_bytes += find_main_fork_bytes(file).value_or(0);
  status.set_unlogged_bytes(total_bytes);
  status.set_has_unlogged_relations(total_bytes > 0 || !get_saved_block_counts().empty());
}

void save_unlogged_relations(proto::CleanStopState& state) {
  SavedBlockCounts block_counts = get_saved_block_counts();
  // Forgets the relations that earlier terms dropped.
  std::erase_if(block_counts, [](const auto& entry) {
    return !wal::may_contain_relation(get_omitted_files().unlogged_filter(), entry.first[2]);
  });
  BufferAccessStrategy strategy = GetAccessStrategy(BAS_BULKREAD);
  for (const RelationFile& file : list_relation_files("_init")) {
    const std::optional<uint64_t> size_bytes = find_main_fork_bytes(file);
    if (!size_bytes) continue;
    block_counts[{file.tablespace, file.database, file.relation}] = *size_bytes / BLCKSZ;
    log_main_fork(make_locator(file), *size_bytes / BLCKSZ, strategy);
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
