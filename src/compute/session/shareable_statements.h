#pragma once

struct List;

// The allowlist of the statements and plans that sessions may share. Each session builds any other one
// itself, so an omission costs only speed. Call these inside a transaction.

namespace baton::compute::session {

/// `queries` are the analyzed and rewritten Query nodes of one statement.
bool are_queries_shareable(List* queries);

/// `plans` are PlannedStmt nodes. Checks the relations, to which the planner has added partitions and those
/// of inlined functions.
bool are_plans_shareable(const List* plans);

}  // namespace baton::compute::session
