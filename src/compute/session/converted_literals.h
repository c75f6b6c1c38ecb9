#pragma once

#include <optional>
#include <string_view>

struct List;
struct QueryEnvironment;
struct CachedPlanSource;
struct RawStmt;

// Parse analysis converts literals such as 'now' and '01/02/2003' to constants, which a dedicated backend
// keeps until it invalidates the plan. A literal record lets another backend do the same. It has each such
// value as text that no setting affects, and a fingerprint of the analyzed statement and of what it depends
// on.

namespace baton::compute::session {

/// Returns the literal record of `statement`, whose analysis has just given `queries`. It is empty if no
/// literal depends on the time or a setting, and valid until the current memory context is reset.
std::string_view make_literal_record(RawStmt* statement, List* queries);

/// Analyzes and rewrites the statement of `source` with the values in `record`. Returns nothing if they are
/// invalid or the fingerprint has changed, in which case a dedicated backend would convert the literals
/// again.
std::optional<List*> analyze_with_literal_record(const CachedPlanSource& source, std::string_view record,
                                                 QueryEnvironment* environment);

}  // namespace baton::compute::session
