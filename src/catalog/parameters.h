#pragma once

#include <map>
#include <string>
#include <string_view>

#include "common/status.h"
#include "protocol/catalog.pb.h"

namespace baton::catalog {

/// PostgreSQL parameter values by lower-case name.
using Parameters = std::map<std::string, std::string>;

/// The values that the stateless compute depends on. A tenant cannot change them.
const Parameters& get_fixed_parameters();
/// Baton's defaults where they differ from PostgreSQL's built-in ones. A tenant can override them.
const Parameters& get_default_parameters();

/// Checks only the syntax of `name`.
Status check_parameter_name(std::string_view name);

/// Returns InvalidArgument if a tenant must not set `name` to `value`: the parameter is fixed, belongs
/// to the agent or would break a promise, or the text cannot be written to a configuration file.
/// Whether PostgreSQL accepts the name and the value is not checked here.
Status check_parameter(std::string_view name, std::string_view value);

/// Returns the defaults, overridden by the tenant's settings, overridden by the fixed values.
/// shared_preload_libraries is "baton" followed by the tenant's libraries. The agent adds the
/// parameters of its machine, such as port.
Parameters get_effective_parameters(const proto::TenantRecord& tenant);

/// Returns whether the tenant sets wal_level=logical.
bool has_logical_wal(const proto::TenantRecord& tenant);

/// Returns `parameters` in the syntax of postgresql.conf.
std::string render_configuration(const Parameters& parameters);

}  // namespace baton::catalog
