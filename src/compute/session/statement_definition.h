#pragma once

#include <string>
#include <string_view>

struct CachedPlanSource;

// A definition holds what any backend needs to recreate a prepared statement: its text, its parameter
// types and its result type. Statements with equal definitions share a cached plan.

namespace baton::compute::session {

struct StatementOrigin {
  /// Whether PREPARE created the statement, rather than a Parse message.
  bool is_from_sql = false;
  /// The value of standard_conforming_strings under which the text was parsed.
  bool has_standard_strings = true;
};

void append_statement_definition(std::string& output, const CachedPlanSource& source, StatementOrigin origin);

StatementOrigin get_statement_origin(std::string_view definition);

/// Returns an empty string if `definition` is empty or omitted. Raises no error.
std::string_view get_statement_text(std::string_view definition);

/// Returns the size of the definition with which `bytes` begin.
size_t get_definition_size(std::string_view bytes);

/// Returns an unsaved plan source in the state that an invalidation leaves, so PostgreSQL analyzes it at
/// its first use and refuses a changed result type. Reads no catalog, and works in a failed transaction.
CachedPlanSource* rebuild_statement(std::string_view definition);

}  // namespace baton::compute::session
