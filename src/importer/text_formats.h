#pragma once

#include "importer/source_database.h"

// A dump and a subscription pass values as text. These checks cover the settings that change its meaning, and
// that an import cannot override in a WAL sender or an apply worker.

namespace baton::importer {

/// Returns `url` without its client options, which neither a WAL sender nor an apply worker gets.
StatusOr<std::string> remove_client_options(const std::string& url);

/// Fails if the source has the type money, and sessions of the two URLs format it differently.
Status check_money_format(const std::string& source_url, const std::string& tenant_url);

/// Fails if an apply worker of the role of `source_url` would misread or reject values of the source's types.
Status check_parser_settings(const std::string& source_url);

/// Returns whether the object `name` of a comparison is a setting of `role_name` that check_parser_settings
/// can demand, with that `value`. `role_name` is a quoted identifier.
bool is_required_parser_setting(const std::string& name, const std::string& value,
                                const std::string& role_name);

}  // namespace baton::importer
