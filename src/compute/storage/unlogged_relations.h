#pragma once

#include <array>
#include <map>

#include "compute/storage/fork_id.h"

// An unlogged relation from an earlier term has no local files until its first use. Testing for one and
// materializing it may ask a page server, and so may raise an error.

namespace baton::compute {

/// Returns whether the relation of `fork` is an unlogged one that existed when this primary started.
bool is_inherited_unlogged_relation(const ForkId& fork);

/// The main forks that a clean stop left on the page servers, by tablespace, database and relation. The
/// postmaster fills it.
using SavedBlockCounts = std::map<std::array<uint32_t, 3>, uint32_t>;
SavedBlockCounts& get_saved_block_counts();

/// Has a primary's postmaster write the list of wal/startup/saved_forks.h. Call it after init_omitted_files
/// and the first register_shared_memory, whose hooks load its inputs.
void init_saved_fork_list();
/// Updates that list. Raises no error.
void record_saved_relation_drop(const ForkId& fork);

/// Creates the files of such a relation from its saved main fork, or else from its init fork. Keeps the files
/// that exist.
void materialize_unlogged_relation(const ForkId& fork);

}  // namespace baton::compute
