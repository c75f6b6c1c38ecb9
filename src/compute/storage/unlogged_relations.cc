#include "compute/storage/unlogged_relations.h"

#include <unistd.h>

#include "compute/storage/fork_sizes.h"
#include "compute/storage/omitted_files.h"
#include "compute/storage/page_digests.h"
#include "wal/startup/relation_filter.h"
#include "wal/startup/saved_forks.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/gist.h"
#include "storage/lock.h"
}

namespace baton::compute {
namespace {

shmem_startup_hook_type previous_startup_hook = nullptr;

ForkId get_init_fork(const ForkId& fork) { return make_fork_id(get_locator(fork), INIT_FORKNUM); }

/// GiST takes a page whose split sequence number (NSN) exceeds its parent's LSN for a concurrent split.
/// Saving has replaced the fake LSNs of unlogged pages by real ones, and no split was in progress then.
void reset_split_sequence_number(char* page) {
  if (!PageIsNew(page) && PageGetSpecialSize(page) == sizeof(GISTPageOpaqueData) &&
      GistPageGetOpaque(page)->gist_page_id == GIST_PAGE_ID) {
    GistPageGetOpaque(page)->nsn = {};
  }
}

void process_downloaded_page(const ForkId& source, uint32_t block, char* page) {
  reset_split_sequence_number(page);
  if (source.fork == MAIN_FORKNUM) update_page_digest(source, block, page);
}

/// The first segment file comes last, so its existence shows that the fork is complete.
void download_fork(const ForkId& source, uint32_t block_count, const ForkId& target,
                   bool is_exclusive = false) {
  char* path = get_fork_path(target);
  for (uint32_t segment = block_count / RELSEG_SIZE + 1; segment-- > 0 && access(path, F_OK) != 0;) {
    const char* segment_path = segment == 0 ? path : psprintf("%s.%u", path, segment);
    if (access(segment_path, F_OK) == 0) continue;
    const uint32_t first_block = segment * RELSEG_SIZE;
    download_file(source, {first_block, std::min<uint32_t>(block_count - first_block, RELSEG_SIZE)},
                  segment_path, 0, {.process_page = process_downloaded_page, .is_exclusive = is_exclusive});
  }
  pfree(path);
}

std::string make_main_fork_path(const RelFileLocator& locator) {
  char* buffer = relpathperm(locator, MAIN_FORKNUM);
  std::string path = buffer;
  pfree(buffer);
  return path;
}

void record_fork_sizes(const wal::SavedForkSizes& sizes) {
  if (const Status status = wal::record_saved_forks(".", sizes); !status.ok())
    ereport(LOG,
            errmsg("cannot record the sizes of saved unlogged relations: %s", status.ToString().c_str()));
}

void record_saved_relations() {
  if (previous_startup_hook != nullptr) previous_startup_hook();
  wal::SavedForkSizes sizes;
  for (const auto& [key, block_count] : get_saved_block_counts()) {
    // The filter omits the relations that earlier terms dropped.
    if (wal::may_contain_relation(get_omitted_files().unlogged_filter(), key[2]))
      sizes[make_main_fork_path({key[0], key[1], key[2]})] = uint64_t{block_count} * BLCKSZ;
  }
  record_fork_sizes(sizes);
}

}  // namespace

bool is_inherited_unlogged_relation(const ForkId& fork) {
  return wal::may_contain_relation(get_omitted_files().unlogged_filter(), fork.relation) &&
         get_fork_size(get_init_fork(fork)).exists;
}

SavedBlockCounts& get_saved_block_counts() {
  static auto* const block_counts = new SavedBlockCounts();
  return *block_counts;
}

void init_saved_fork_list() {
  previous_startup_hook = std::exchange(shmem_startup_hook, record_saved_relations);
}

void record_saved_relation_drop(const ForkId& fork) {
  if (get_saved_block_counts().contains({fork.tablespace, fork.database, fork.relation}))
    record_fork_sizes({{make_main_fork_path(get_locator(fork)), 0}});
}

void materialize_unlogged_relation(const ForkId& fork) {
  const ForkId init_fork = get_init_fork(fork);
  download_fork(init_fork, get_fork_size(init_fork).block_count, init_fork);
  // The main fork comes last, because its file marks the relation as local.
  const ForkId main_fork = fork.get_main_fork();
  const auto saved = get_saved_block_counts().find({fork.tablespace, fork.database, fork.relation});
  if (saved == get_saved_block_counts().end())
    return download_fork(init_fork, get_fork_size(init_fork).block_count, main_fork);
  // A saved fork can be large, so concurrent sessions wait for one download. Only this lock type also
  // excludes the processes of one parallel query. PostgreSQL's own extension locks have a field3 of 0.
  LOCKTAG tag;
  SET_LOCKTAG_RELATION_EXTEND(tag, fork.database, fork.relation);
  tag.locktag_field3 = 1;
  LockAcquire(&tag, ExclusiveLock, false, false);
  download_fork(main_fork, saved->second, main_fork, /*is_exclusive=*/true);
  LockRelease(&tag, ExclusiveLock, false);
}

}  // namespace baton::compute
