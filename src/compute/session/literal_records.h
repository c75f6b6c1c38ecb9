#pragma once

#include "compute/session/stored_session.h"

// The attached session's literal records (converted_literals.h) of its unnamed statement and of the
// expressions of PL/pgSQL functions. The record of a named statement is part of that statement's entry.
// The generic plan of each of these has a second record here, for the functions that it has inlined.

namespace baton::compute::session {

void install_literal_record_hooks();
/// `key` follows the kind of the entry.
void restore_literal_record(std::string_view key, std::string_view record);
/// Makes the next analysis of each statement and expression convert its literals again.
void discard_literal_records();
/// Discards the record of the generic plan of the statement or expression with `statement_key`.
void discard_plan_record(uint64_t statement_key);
void report_literal_records(ChangeVisitor visit_change, ReportMode mode);
void detach_literal_records();

}  // namespace baton::compute::session
