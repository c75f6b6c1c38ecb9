#pragma once

#include "compute/storage/fork_id.h"

// A file beside the main fork of an unlogged relation has a digest of each page that the page servers store
// for that fork. Invariant: a digest is either current or absent, so a page that matches one need not be
// logged.

namespace baton::compute {

/// Records that the page servers have `page`. Returns false if they already had it.
bool update_page_digest(const ForkId& fork, uint32_t block, const char* page);

/// Returns the block after the last one with a digest.
uint32_t count_page_digests(const ForkId& fork);

/// Raises no error, so it may follow a commit.
void remove_page_digests(const ForkId& fork);

}  // namespace baton::compute
