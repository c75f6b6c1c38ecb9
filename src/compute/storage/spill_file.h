#pragma once

#include <cstdint>

#include "compute/storage/fork_id.h"

// A primary keeps the pages whose content the WAL lacks in a sparse local file per relation, which reads
// consult first: pages of an index build that is logged only at its end, and sequences. The file lies in the
// database's directory, so DROP DATABASE removes it. These functions ignore all but main forks.

namespace baton::compute {

/// Call it from _PG_init.
void init_spill_files();

/// Returns whether the WAL lacks the content of `page`.
bool needs_spill(const ForkId& fork, const void* page);

/// Raises an error if the local disk is full.
void spill_page(const ForkId& fork, uint32_t block, const void* page);

/// Usually makes no system call.
bool has_spilled_pages(const ForkId& fork);

/// Returns whether the page is spilled, and then fills `page`. Usually makes no system call.
bool read_spilled_page(const ForkId& fork, uint32_t block, void* page);

/// Removes the blocks from `first_block` up to `end_block`, and the file once it is empty. Allocates nothing.
/// Reports a failure at `error_level`.
void remove_spilled_pages(const ForkId& fork, uint32_t first_block, uint32_t end_block, int error_level);

}  // namespace baton::compute
