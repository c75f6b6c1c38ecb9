#pragma once

// Lets a Parse message of the unnamed statement reuse an earlier analysis of the same text. See README.md in
// this directory.

struct CachedPlanSource;

namespace baton::compute::session {

void install_statement_reuse_hooks();

/// Drops a former unnamed statement, unless the cache owns it.
void release_unnamed_statement(CachedPlanSource* source);

}  // namespace baton::compute::session
