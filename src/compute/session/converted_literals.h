#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string_view>

struct List;

// Parse analysis converts literals such as 'now', '01/02/2003' and an enum's label to constants, which a
// dedicated backend keeps until it invalidates the plan. A literal record lets another backend do the same.
// It has the result of each conversion that is not known to be repeatable, and a fingerprint
// (statement_fingerprint.h). It is empty if there was no such conversion.
//
// Invariant: an analysis uses the recorded values only if it then has the recorded fingerprint. Otherwise a
// dedicated backend would have invalidated the plan, and every literal is converted again.

namespace baton::compute::session {

void install_literal_hooks();

/// Increases with each conversion that a record would include.
uint64_t get_conversion_count();

struct RecordedAnalysis {
  List* queries;
  /// Valid until the current memory context is reset.
  std::string_view record;
  /// The previous record was still valid.
  bool is_replayed = false;
};

enum class AnalysisKind { kStatement, kGenericPlan };

/// Calls `analyze` with the values of `record`, which may be empty, and again without them if the result has
/// another fingerprint. `analyze` may modify its argument, which is the node `input` or a copy.
RecordedAnalysis analyze_with_record(AnalysisKind kind, std::string_view record, void* input,
                                     absl::FunctionRef<List*(void*)> analyze,
                                     absl::FunctionRef<uint64_t(List*)> get_fingerprint);

/// Returns 0 for an empty record only.
uint64_t hash_literal_record(std::string_view record);

}  // namespace baton::compute::session
