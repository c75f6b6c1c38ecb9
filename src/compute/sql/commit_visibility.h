#pragma once

// A commit is durable, and can be visible on a replica, shortly before the primary makes it visible.

namespace baton::compute {

/// Tracks which processes of a primary are committing. Call it from _PG_init.
void init_commit_visibility();

/// Waits until every commit whose record was inserted before the call is visible. Handles interrupts.
void wait_for_visible_commits();

}  // namespace baton::compute
