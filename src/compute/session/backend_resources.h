#pragma once

#include <absl/functional/function_ref.h>

// Resources that exist only in one backend: temporary objects, session advisory locks, held cursors
// and replication origins.

namespace baton::compute::session {

/// Call it from _PG_init.
void init_backend_resources();
void install_resource_hooks();

/// Gives up the temporary schema if it has become empty, unless the session has asked for its name and few
/// others have. Call it outside a transaction.
void release_empty_temporary_schema();
bool has_kept_temporary_schema();

/// Counts only resources that would survive a rollback.
bool has_backend_resources();
/// Passes the name of each such kind of resource, and of a kept temporary schema, to `visit_name`.
void list_backend_resources(absl::FunctionRef<void(const char*)> visit_name);

/// Also counts the resources that the committing transaction creates.
bool has_backend_resources_after_commit();

}  // namespace baton::compute::session
