#pragma once

namespace baton::compute {

/// Makes a B-tree scan that keeps missing shared buffers prefetch the heap pages of its next entries. Call it
/// from _PG_init.
void init_index_prefetch();

}  // namespace baton::compute
