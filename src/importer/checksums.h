#pragma once

#include "importer/stream.h"

// Compares the rows of the source and the tenant.

namespace baton::importer {

/// The concurrent sessions of a comparison in each database.
inline constexpr size_t kChecksumSessionCount = 4;

/// Returns whether the source is so small that scanning it takes less than about a second.
StatusOr<bool> is_small_source(const SourceDatabase& source_database);

/// Fails if a table has other rows in the tenant than in the source, as of one position of the source's WAL.
/// The source's writers continue, and the subscription pauses only until both snapshots exist. A table that
/// is truncated or rewritten meanwhile is left to compare_idle_tables.
Status compare_tables_online(const ImportStream& stream, Duration timeout);

/// Compares all tables, or else those that may have been rewritten. Both databases must be free of writers.
Status compare_idle_tables(const ImportStream& stream, bool includes_all_tables);

}  // namespace baton::importer
