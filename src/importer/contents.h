#pragma once

#include <string>
#include <vector>

#include "importer/stream.h"

// Compares or copies the values that neither a dump nor a subscription copies.

namespace baton::importer {

/// The source's result of a query that hashes some columns of a table.
struct ContentDigest {
  std::string description;
  std::string query;
  std::string digest;
};

/// Returns whether a generated column calls a function that neither PostgreSQL nor an extension defines. Such
/// a function is only declared IMMUTABLE, and can also be replaced.
StatusOr<bool> has_generated_function_columns(const std::string& source_url);

/// Hashes those columns as of the exported snapshot `snapshot_name`.
StatusOr<std::vector<ContentDigest>> read_generated_digests(const std::string& source_url,
                                                            const std::string& snapshot_name);

/// Fails unless the restore has computed the values of read_generated_digests.
Status check_generated_columns(const std::string& tenant_url, const std::vector<ContentDigest>& digests);

/// Returns an array literal that identifies the file and the definition of each table. Call it before the
/// slot is created.
StatusOr<std::string> read_table_versions(const std::string& source_url);

/// Fails if the tenant has other rows in a table whose file or definition may have changed since
/// read_table_versions. Both databases must be free of writers.
Status check_rewritten_tables(const ImportStream& stream);

/// Returns whether the source has baton.tokens, as a database of a tenant does.
StatusOr<bool> has_token_table(const std::string& source_url);

/// Replaces the tenant's rows of that table with the source's, as of the exported snapshot `snapshot_name`,
/// or of now if it is empty.
Status copy_tokens(const std::string& source_url, const std::string& snapshot_name,
                   const std::string& tenant_url);

}  // namespace baton::importer
