#pragma once

// Each function installs the prefetching of some access paths; see README.md.

namespace baton::compute {

void init_btree_prefetch();
void init_foreign_key_prefetch();
void init_gist_prefetch();
void init_heap_prefetch();
void init_row_lookahead();
void init_toast_prefetch();
void init_vacuum_prefetch();

/// Call it from _PG_init.
inline void init_prefetch() {
  init_heap_prefetch();
  init_btree_prefetch();
  init_foreign_key_prefetch();
  init_gist_prefetch();
  init_row_lookahead();
  init_toast_prefetch();
  init_vacuum_prefetch();
}

}  // namespace baton::compute
