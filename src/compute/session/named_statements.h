#pragma once

#include "compute/session/stored_session.h"

// The attached session's named prepared statements. They are looked up in shared memory when they are
// used, so their number does not affect the cost of a switch between sessions.

namespace baton::compute::session {

void install_named_statement_hooks();
void restore_named_statement(std::string_view name, std::string_view entry);
/// Makes the next analysis of each statement convert its literals again.
void discard_literal_records();
/// Call it when the attached session's settings are installed.
void attach_named_statements();
void report_named_statements(ChangeVisitor visit_change, ReportMode mode);
void detach_named_statements();

}  // namespace baton::compute::session
