#pragma once

#include "compute/session/converted_literals.h"
#include "compute/session/stored_session.h"

struct ExpressionIdentity;

// The attached session's named prepared statements. They are looked up in shared memory when they are
// used, so their number does not affect the cost of a switch between sessions.

namespace baton::compute::session {

void install_named_statement_hooks();
void restore_named_statement(std::string_view name, std::string_view entry);
/// Implements reanalysis_hook for the last fetched named statement.
List* analyze_named_statement(CachedPlanSource* source, RawStmt* statement, QueryEnvironment* environment,
                              bool was_owned);
/// Returns false unless `source` is the last fetched named statement.
bool identify_named_statement(const CachedPlanSource* source, ExpressionIdentity* identity);
void discard_named_literal_records();
/// Call it when the attached session's settings are installed.
void attach_named_statements();
void report_named_statements(ChangeVisitor visit_change, ReportMode mode);
void detach_named_statements();

}  // namespace baton::compute::session
