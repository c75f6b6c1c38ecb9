#pragma once

#include "compute/session/stored_session.h"

// Parse analysis converts literals such as 'now' and '01/02/2003' to constants, which a dedicated backend
// keeps. For each prepared or PL/pgSQL statement that has one, the session therefore stores a literal
// environment: the time and the settings of its first analysis. Every later analysis uses that environment.

namespace baton::compute::session {

/// Call it from _PG_init.
void init_literal_environments();
void install_literal_hooks();

/// Returns the statement key of the prepared statement `name`.
uint64_t compute_statement_key(std::string_view name);

/// Call it after each analysis of `source`. Stores the current environment if the session has none for it.
void record_literal_environment(CachedPlanSource* source, uint64_t statement_key);

void erase_literal_environment(uint64_t statement_key);
void clear_literal_environments();

void report_literal_environments(ChangeVisitor visit_change, ReportMode mode);
void detach_literal_environments();

}  // namespace baton::compute::session
