#pragma once

#include "compute/session/stored_session.h"

// The backend's plans of named prepared statements, which its sessions share.

namespace baton::compute::session {

StatementDigest compute_statement_digest(std::string_view definition);

/// Takes a statement that has just been analyzed. A cached plan with the same meaning is kept instead.
void add_cached_statement(const StoredStatement& statement, CachedPlanSource* source);

/// Reads `definition` only if the statement is not cached. Can raise an error.
CachedPlanSource* get_cached_statement(const StoredStatement& statement, std::string_view definition);

/// Call it when an analysis of `source` has replaced the literal record of `statement`.
void update_cached_literals(const StoredStatement& statement, const CachedPlanSource* source);

/// Drops the plan unless another session has used it.
void release_cached_statement(const StatementDigest& digest);

/// Evicts plans beyond the capacity. Call it outside a transaction.
void trim_plan_cache();

}  // namespace baton::compute::session
