#include "compute/storage/unlogged_relations.h"

#include "compute/storage/fork_sizes.h"
#include "compute/storage/omitted_files.h"
#include "wal/startup/relation_filter.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

namespace baton::compute {
namespace {

ForkId get_init_fork(const ForkId& fork) { return make_fork_id(get_locator(fork), INIT_FORKNUM); }

}  // namespace

bool is_inherited_unlogged_relation(const ForkId& fork) {
  return wal::may_contain_relation(get_omitted_files().unlogged_filter(), fork.relation) &&
         get_fork_size(get_init_fork(fork)).exists;
}

void materialize_unlogged_relation(const ForkId& fork) {
  const ForkId init_fork = get_init_fork(fork);
  // The main fork comes last, because its file marks the relation as local.
  for (const ForkId& target : {init_fork, fork.get_main_fork()}) {
    char* path = get_fork_path(target);
    download_file(init_fork, {0, get_fork_size(init_fork).block_count}, path, 0);
    pfree(path);
  }
}

}  // namespace baton::compute
