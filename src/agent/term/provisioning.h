#pragma once

#include "agent/sql_connection.h"
#include "catalog/catalog_cache.h"
#include "protocol/keeper.pb.h"

namespace baton::agent {

/// Gives a new timeline its database name, and applies the tenant's passwords unless this
/// credentials_version has been applied to this timeline before. One transaction makes the changes and
/// records them, so a password that a user sets afterwards survives every swap.
Task<Status> provision_tenant(SqlConnection* connection, catalog::TenantPtr tenant);

/// Returns the SCRAM verifiers of the roles that can log in, or none if there are too many of them.
Task<StatusOr<std::optional<proto::LoginVerifiers>>> read_login_verifiers(SqlConnection* connection);

/// Returns whether a superuser has removed or disabled the role or the database that agents connect to.
bool is_agent_locked_out(const Status& connect_error);

}  // namespace baton::agent
