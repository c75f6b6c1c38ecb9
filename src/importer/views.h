#pragma once

#include <string>

#include "importer/settings.h"

namespace baton::importer {

/// Returns an array literal with the names of the materialized views that have rows. Fails if one of them
/// reads an unpopulated one, because no refresh could give it those rows.
StatusOr<std::string> read_populated_views(const SourceDatabase& source_database);

/// Makes the materialized views that are unpopulated in the source unpopulated in the tenant.
Status clear_unpopulated_views(const SourceDatabase& source_database, const std::string& tenant_url);

/// Fills the tenant's `view_names`, which neither the restore nor a subscription does. After a failure, some
/// of them can be unpopulated.
Status refresh_materialized_views(const std::string& tenant_url, const SourceSettings& settings,
                                  const std::string& view_names);

/// Runs the query of each populated view on the source's rows, read-only, and fails if the tenant's refresh
/// would. Returns false if a timeout, a standby or an error that the tenant may not repeat has left that open
/// for a view. With `has_other_environment`, the tenant has other parameters or role names, so no error
/// counts.
StatusOr<bool> evaluate_views_in_source(const SourceDatabase& source_database, bool has_other_environment);

/// Refreshes the views in a tenant whose tables are empty. Fails only for a cause that rows would not remove,
/// and that no catalog records: a function's body names a missing object, or a view that is unpopulated in
/// the source.
Status try_refresh_without_rows(const SourceDatabase& source_database, const std::string& tenant_url,
                                const SourceSettings& settings);

}  // namespace baton::importer
