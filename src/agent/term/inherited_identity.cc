#include "agent/term/inherited_identity.h"

#include "agent/term/scheduled_jobs.h"

namespace baton::agent {
namespace {

/// With "_TIMELINE", a name then has PostgreSQL's maximum of 63 bytes.
constexpr size_t kMaxNamePrefixLength = 46;

}  // namespace

Task<StatusOr<std::string>> make_rename_script(std::shared_ptr<const Compute> compute,
                                               SqlConnection* connection, catalog::TenantPtr tenant,
                                               roles::ProvisioningMarker marker) {
  // The marker's name comes first, because a source that never ran still has the name of its own source. The
  // template and version 0.1.0 record no name.
  const std::string& source_name =
      roles::is_own_timeline(*tenant, marker.timeline) ? tenant->name() : tenant->source_name();
  CO_ASSIGN_OR_RETURN(
      const auto database_oid,
      co_await connection->fetch_number(
          fmt::format("SELECT oid FROM pg_database WHERE datname IN ({0}, {1}) OR "
                      "oid = {2} ORDER BY datname <> {0}, datname <> {1}",
                      connection->quote_literal(marker.database_name), connection->quote_literal(source_name),
                      marker.database_name.empty() ? kTenantDatabaseOid : 0)));
  if (!database_oid) co_return "";
  // An inherited prepared transaction may have locked a job, which must not keep the tenant from starting.
  if (const Status status = co_await rename_job_database(compute, *database_oid); !status.ok())
    spdlog::warn("the scheduled jobs of tenant {} keep their source's database name: {}", tenant->name(),
                 status);
  // ALTER DATABASE refuses a database with prepared transactions, which a branch may inherit.
  co_return fmt::format(
      "UPDATE pg_database SET datname = {2} WHERE datname = {1} AND oid <> {0};"
      "UPDATE pg_database SET datname = {1} WHERE datname <> {1} AND oid = {0};",
      *database_oid, connection->quote_literal(tenant->name()),
      connection->quote_literal(fmt::format("{}_{}", tenant->name().substr(0, kMaxNamePrefixLength),
                                            TimelineId(tenant->timeline()))));
}

}  // namespace baton::agent
