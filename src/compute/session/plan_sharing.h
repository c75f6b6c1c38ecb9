#pragma once

#include <cstdint>

struct config_generic;

// Decides whether a session may use a cached plan that another session made. That covers prepared
// statements, PL/pgSQL and foreign keys. PostgreSQL itself checks the search path and the role.

namespace baton::compute::session {

/// Makes DDL invalidate the plans whose names it may resolve differently. Call it from _PG_init.
void init_plan_sharing();

void install_plan_hooks();

/// Call it before each change of a setting.
void watch_plan_setting(config_generic* setting);

/// Returns a nonzero hash of the settings that affect parse analysis or planning.
uint64_t get_plan_settings_hash();

}  // namespace baton::compute::session
