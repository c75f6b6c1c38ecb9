#include "importer/statistics.h"

namespace baton::importer {
namespace {

/// ANALYZE of a parent samples its foreign descendants. That of a partitioned table includes its partitions.
constexpr const char* kAnalyzedTablesQuery = R"(
  WITH RECURSIVE with_foreign_rows(id) AS (
    SELECT ftrelid FROM pg_foreign_table UNION SELECT inhparent FROM pg_inherits JOIN with_foreign_rows ON inhrelid = id)
  SELECT oid::regclass FROM pg_class
  WHERE relkind IN ('r', 'm', 'p') AND relpersistence <> 't' AND oid NOT IN (TABLE with_foreign_rows)
    AND (NOT relispartition OR oid IN (SELECT inhrelid FROM pg_inherits JOIN with_foreign_rows ON inhparent = id)))";

}  // namespace

Status analyze_tables(const std::string& tenant_url, const SourceSettings& settings) {
  ASSIGN_OR_RETURN(const Session tenant, open_session(tenant_url));
  ASSIGN_OR_RETURN(const QueryResult tables, run_statement(tenant.get(), kAnalyzedTablesQuery));
  // ANALYZE evaluates the expressions of indexes and statistics objects.
  RETURN_IF_ERROR(settings.apply_to_session(tenant.get()));
  for (int row = 0; row < PQntuples(tables.get()); ++row) {
    const std::string table_name = PQgetvalue(tables.get(), row, 0);
    Status status = run_statement(tenant.get(), "ANALYZE " + table_name).status();
    if (status.ok()) continue;
    if (!absl::IsInvalidArgument(status)) return status;
    fmt::print(stderr, "note: cannot analyze {}: {}\n", table_name, status.message());
  }
  return OkStatus();
}

}  // namespace baton::importer
