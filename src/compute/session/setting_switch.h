#pragma once

#include <string_view>

struct config_generic;

// Moves the backend's settings from one session's entry to another's. Call it outside a transaction.

namespace baton::compute::session {

/// Remembers the server's default of `setting`. Call it before each change of a setting.
void save_server_default(config_generic* setting);

/// Reads the configuration file again. No session's settings may be installed, because they mask it.
void reload_server_defaults();

/// Changes only the settings that differ, and sends no ParameterStatus for them. Returns the name of
/// a setting whose value this server rejects, which then has the server's default, or else null.
const char* switch_settings(std::string_view old_entry, std::string_view new_entry);

}  // namespace baton::compute::session
