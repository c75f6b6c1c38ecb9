#pragma once

#include "compute/session/converted_literals.h"
#include "compute/session/stored_session.h"

struct QueryEnvironment;
struct RawStmt;

// The attached session's literal records (converted_literals.h) of its unnamed statement and of the
// expressions of PL/pgSQL functions. The record of a named statement is part of that statement's entry.
//
// The planner converts the literals of the functions that it inlines: once for a generic plan, and again for
// each custom plan. A statement of any kind with such a literal has two more records here: that of its
// generic plan, and the counters that choose between the plans.

namespace baton::compute::session {

void install_literal_record_hooks();
/// Returns the record of the first analysis of `source`, which has just ended.
std::string_view get_first_record(const CachedPlanSource& source);
/// Analyzes and rewrites `statement`, the parse tree of `source`, as in analyze_with_record(). The
/// fingerprint includes `function_version`.
RecordedAnalysis analyze_statement(const CachedPlanSource& source, RawStmt* statement,
                                   QueryEnvironment* environment, std::string_view record,
                                   uint64_t function_version = 0);
/// `key` follows the kind of the entry.
void restore_literal_record(std::string_view key, std::string_view record);
/// Call it once the session has had a temporary schema, which fingerprints include even after a swap.
void record_temporary_schema();
/// Makes the next analysis of each statement and expression convert its literals again.
void discard_literal_records();
/// Discards the records of the generic plan and of the counters of the statement with `statement_key`.
void discard_plan_records(uint64_t statement_key);
void report_literal_records(ChangeVisitor visit_change, ReportMode mode);
void detach_literal_records();

}  // namespace baton::compute::session
