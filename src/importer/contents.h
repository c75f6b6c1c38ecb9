#pragma once

#include <string>
#include <vector>

#include "importer/stream.h"

// Compares or copies the values that neither a dump nor a subscription copies.

namespace baton::importer {

/// The source's result of a query that hashes some columns of a table.
struct ContentDigest {
  std::string description;
  std::string table_name;
  std::string query;
  std::string digest;
  /// The text of a value can be the name of a role.
  bool may_name_roles = false;
};

/// Begins a transaction that has the exported snapshot `snapshot_name`, or a new one if that is empty.
Status begin_snapshot(PGconn* session, const std::string& snapshot_name, bool is_writable = false);

/// Returns whether a generated column calls a function that neither PostgreSQL nor an extension defines. Such
/// a function is only declared IMMUTABLE, and can also be replaced.
StatusOr<bool> has_generated_function_columns(const SourceDatabase& source_database);

StatusOr<bool> has_generated_columns(const SourceDatabase& source_database);

/// Hashes every generated column as of the exported snapshot `snapshot_name`.
StatusOr<std::vector<ContentDigest>> read_generated_digests(const SourceDatabase& source_database,
                                                            const std::string& snapshot_name);

/// Fails unless the restore has computed the values of read_generated_digests.
Status check_generated_columns(const std::string& tenant_url, const std::vector<ContentDigest>& digests);

/// Returns an array literal that identifies the file and the definition of each table. Call it before the
/// slot is created.
StatusOr<std::string> read_table_versions(const SourceDatabase& source_database);

/// Returns the queries, without digests, of the published tables whose file or definition may have changed
/// since read_table_versions. `includes_all_tables` adds the others, except for those that an extension's
/// script fills.
StatusOr<std::vector<ContentDigest>> list_compared_tables(const ImportStream& stream,
                                                          bool includes_all_tables);

/// Copies the values of the sequences whose row of pg_class meets the SQL `condition`.
Status copy_sequences(const ImportStream& stream, std::string_view condition);

/// Returns whether the source has baton.tokens, as a database of a tenant does.
StatusOr<bool> has_token_table(const SourceDatabase& source_database);

/// Fails if that table has rows which the role of --from cannot read.
Status check_tokens_are_readable(const SourceDatabase& source_database);

/// Replaces the tenant's rows of that table with the source's, as of the exported snapshot `snapshot_name`,
/// or of now if it is empty.
Status copy_tokens(const SourceDatabase& source_database, const std::string& snapshot_name,
                   const std::string& tenant_url);

/// `stream` leads from a tenant to its former source, which gets rows but no tokens. Returns whether there
/// are any. An empty publication then records their absence, because an ordinary role can store little else
/// that is no part of the schema.
StatusOr<bool> mark_missing_tokens(const ImportStream& stream);

/// Makes unknown tokens an error in the tenant if the source has such a publication.
Status copy_missing_token_marks(const SourceDatabase& source_database, const std::string& tenant_url);

}  // namespace baton::importer
