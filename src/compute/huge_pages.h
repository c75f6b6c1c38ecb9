#pragma once

#include <absl/functional/function_ref.h>

namespace baton::compute {

/// Backs a busy compute's shared memory and code with transparent huge
/// pages, unless huge_pages=off. Call it from _PG_init.
///
/// With small pages, each backend takes a page fault for each buffer that it touches first, and the first
/// use of a buffer allocates memory while locks are held. See journal/main-job-speed.md.
void init_huge_pages();

/// Allocates PostgreSQL's shared memory as huge pages, one per call of `should_continue`. For a spare
/// postmaster: otherwise its first seconds as a primary go to page faults and to collapsing pages in use. See
/// journal/cache-after-a-swap.md.
void preallocate_huge_pages(absl::FunctionRef<bool(size_t allocated_buffer_count)> should_continue);

}  // namespace baton::compute
