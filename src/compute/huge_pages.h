#pragma once

namespace baton::compute {

/// Backs a busy compute's shared memory and code with transparent huge
/// pages, unless huge_pages=off. Call it from _PG_init.
///
/// With small pages, each backend takes a page fault for each buffer that it touches first, and the first
/// use of a buffer allocates memory while locks are held. See journal/main-job-speed.md.
void init_huge_pages();

}  // namespace baton::compute
