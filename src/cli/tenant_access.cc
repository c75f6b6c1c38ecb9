#include "cli/tenant_access.h"

#include <absl/strings/ascii.h>
#include <libpq-fe.h>

#include <array>
#include <thread>

namespace baton::cli {
namespace {

constexpr Duration kServingTimeout = 60s;

Status repeat_query(const std::string& url, const std::string& statement) {
  const TimePoint deadline = Clock::now() + kServingTimeout;
  while (true) {
    Status status = run_query(url, statement).status();
    if (status.ok() || Clock::now() > deadline) return status;
    std::this_thread::sleep_for(20ms);
  }
}

}  // namespace

StatusOr<std::string> run_query(const std::string& url, const std::string& statement,
                                const std::vector<std::string>& parameters) {
  const std::array<const char*, 3> keywords = {"connect_timeout", "dbname", nullptr};
  const std::array<const char*, 3> values = {"15", url.c_str(), nullptr};
  const std::unique_ptr<PGconn, decltype(&PQfinish)> connection(
      PQconnectdbParams(keywords.data(), values.data(), 1), PQfinish);
  if (PQstatus(connection.get()) == CONNECTION_OK) {
    PQclear(
        PQexec(connection.get(), "SET search_path = pg_catalog; SET default_transaction_read_only = off"));
    std::vector<const char*> parameter_values;
    parameter_values.reserve(parameters.size());
    for (const std::string& parameter : parameters) parameter_values.push_back(parameter.c_str());
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(
        PQexecParams(connection.get(), statement.c_str(), static_cast<int>(parameters.size()), nullptr,
                     parameter_values.data(), nullptr, nullptr, 0),
        PQclear);
    if (const char* message = PQresultErrorField(result.get(), PG_DIAG_MESSAGE_PRIMARY))
      return absl::InvalidArgumentError(message);
    if (PQstatus(connection.get()) == CONNECTION_OK)
      return PQntuples(result.get()) > 0 ? PQgetvalue(result.get(), 0, 0) : "";
  }
  return absl::UnavailableError(absl::StripAsciiWhitespace(PQerrorMessage(connection.get())));
}

Status wait_until_serving(ClusterClient& cluster, const proto::TenantRecord& tenant) {
  ASSIGN_OR_RETURN(const std::string url, make_tenant_url(cluster, tenant, {.is_admin = true}));
  RETURN_IF_ERROR(add_context(repeat_query(url, "SELECT pg_current_xact_id()"),
                              fmt::format("tenant {} does not accept writes", tenant.name())));
  if (tenant.replica_agents().empty()) return OkStatus();
  ASSIGN_OR_RETURN(const std::string replica_url,
                   make_tenant_url(cluster, tenant, {.is_replica = true, .is_admin = true}));
  return add_context(repeat_query(replica_url, "SELECT 1"),
                     fmt::format("tenant {} has no running replica", tenant.name()));
}

}  // namespace baton::cli
