#pragma once

#include <string>
#include <string_view>

namespace baton::agent {

/// Returns `sql` with `?` for each constant, parameter and list of them, without comments, and with single
/// spaces for control characters. `sql` may be invalid, and truncated unless `is_complete`. The result ends
/// where it would depend on the session's standard_conforming_strings, unless only one value fits `sql`.
std::string normalize_statement(std::string_view sql, bool is_complete);

}  // namespace baton::agent
