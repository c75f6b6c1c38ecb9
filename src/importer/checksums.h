#pragma once

#include "importer/contents.h"

// Compares the rows of the source and the tenant.

namespace baton::importer {

/// The concurrent sessions of a comparison in each database.
inline constexpr size_t kChecksumSessionCount = 4;

/// Returns whether the source is so small that scanning it takes less than about a second.
StatusOr<bool> is_small_source(const SourceDatabase& source_database);

/// Fails if a table has other rows in the tenant than in the source, as of one position of the source's WAL.
/// The source's writers continue, and the subscription pauses only until both snapshots exist. A table that
/// is truncated or rewritten meanwhile is left to compare_idle_tables.
Status compare_tables_online(const ImportStream& stream, const RoleMap& role_map, Duration timeout);

/// Compares `tables`, which are from list_compared_tables. Both databases must be free of writers.
Status compare_idle_tables(const ImportStream& stream, const RoleMap& role_map,
                           const std::vector<ContentDigest>& tables);

}  // namespace baton::importer
