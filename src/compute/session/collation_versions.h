#pragma once

namespace baton::compute::session {

/// Gives each session PostgreSQL's warning about a collation with another version, which a backend sends
/// once.
void init_collation_versions();

/// Sends that warning for the database's default collation. Call it in a transaction.
void check_database_collation_version();

/// Raises an error while the tenant's indexes are being rebuilt for another machine, unless `is_superuser`.
void check_no_environment_upgrade(bool is_superuser);

}  // namespace baton::compute::session
