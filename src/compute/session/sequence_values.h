#pragma once

#include "compute/session/stored_session.h"

// currval(), lastval() and cached ranges. A sequence's values are loaded when a request uses it.

namespace baton::compute::session {

void install_sequence_hooks();
void restore_sequence_value(Oid sequence, int64_t value);
void report_sequence_values(ChangeVisitor visit_change, ReportMode mode);
void detach_sequence_values();

}  // namespace baton::compute::session
