#pragma once

#include "compute/session/stored_session.h"

// The unnamed statement outlives its request: some drivers send Parse and Bind in separate ones.

namespace baton::compute::session {

void install_unnamed_statement_hook();
void attach_unnamed_statement();
void report_unnamed_statement(ChangeVisitor visit_change, ReportMode mode);

void report_stored_unnamed_statement(ChangeVisitor visit_change);

}  // namespace baton::compute::session
