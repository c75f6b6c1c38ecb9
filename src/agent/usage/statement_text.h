#pragma once

#include <string>
#include <string_view>

namespace baton::agent {

/// Returns `sql` with `?` for each constant, parameter and list of them, without comments, and with single
/// spaces for control characters. `sql` may be truncated or invalid. The result ends at a string constant
/// with a backslash before a quote, because the end of that constant depends on the session's settings.
std::string normalize_statement(std::string_view sql);

}  // namespace baton::agent
