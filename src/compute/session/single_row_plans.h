#pragma once

#include "compute/postgres_api.h"

extern "C" {
#include "nodes/params.h"
#include "nodes/parsenodes.h"
#include "nodes/plannodes.h"
}

// When a generic plan can replace a custom one without a change in speed, results or errors. All three
// functions must return true.

namespace baton::compute::session {

/// Returns whether `query` has one level and consists of listed expressions and built-in functions.
bool is_simple_query(const Query& query);

/// Returns whether every scan of `plan` looks up one key of a unique index, so that no parameter value and no
/// growth of a table makes it slow.
bool is_single_row_plan(const PlannedStmt& plan);

/// Folds the constants of a simple query as the planner of a custom plan would, which raises the same errors.
/// Returns false if that removes an operand that the generic plan would evaluate.
bool check_constant_folding(Query& query, ParamListInfo parameters);

}  // namespace baton::compute::session
