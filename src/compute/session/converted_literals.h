#pragma once

#include <cstdint>
#include <string_view>

struct List;
struct QueryEnvironment;
struct CachedPlanSource;
struct RawStmt;

// Parse analysis converts literals such as 'now' and '01/02/2003' to constants, which a dedicated backend
// keeps until it invalidates the plan. A literal record lets another backend do the same. It has the time
// and the settings of the conversion, and a fingerprint of the analyzed statement and of what it depends on.
// It is empty if no literal depends on the time or a setting.
//
// Returned records are valid until the current memory context is reset.

namespace baton::compute::session {

void install_literal_hook();

/// Returns the literal record of `source`, whose first analysis has just ended.
std::string_view make_literal_record(const CachedPlanSource& source);

/// Analyzes and rewrites `statement`, the parse tree of `source`, with the current time and settings.
List* analyze_statement(const CachedPlanSource& source, RawStmt* statement, QueryEnvironment* environment);

struct RecordedAnalysis {
  List* queries;
  std::string_view record;
};

/// Like analyze_statement(), but returns the result that `record` describes if its time and settings still
/// give its fingerprint. Otherwise a dedicated backend would have invalidated the plan. The fingerprint
/// includes `function_version`.
RecordedAnalysis analyze_with_literal_record(const CachedPlanSource& source, RawStmt* statement,
                                             QueryEnvironment* environment, std::string_view record,
                                             uint64_t function_version = 0);

/// Returns the generic plan of `queries`, the analyzed statement of `source`, which the planner may modify.
/// The literals of inlined functions follow `record`, as in analyze_with_literal_record().
RecordedAnalysis plan_with_literal_record(const CachedPlanSource& source, List* queries,
                                          std::string_view record, uint64_t statement_version);

}  // namespace baton::compute::session
