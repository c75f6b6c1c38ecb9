#include "cli/tenant_access.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <poll.h>

#include <array>
#include <thread>

#include "catalog/candidates.h"
#include "catalog/records.h"
#include "cli/interruption.h"
#include "protocol/agent.pb.h"

namespace baton::cli {
namespace {

constexpr Duration kServingTimeout = 60s;
constexpr Duration kStartTimeout = 15s;
constexpr Duration kRefreshInterval = 1s;
constexpr int kInterruptionCheckIntervalMs = 100;
constexpr Duration kCancelTimeout = 5s;
constexpr const char* kSessionSettings =
    "SET search_path = pg_catalog; SET default_transaction_read_only = off; "
    "SET default_transaction_isolation = 'read committed'";
/// Results are passed on to databases with other encodings. This needs its own transaction, because a
/// replica refuses a snapshot in one that began as SERIALIZABLE.
constexpr const char* kEncodingQuery =
    "SELECT set_config('client_encoding', 'UTF8', false) "
    "WHERE getdatabaseencoding() NOT IN ('SQL_ASCII', 'MULE_INTERNAL')";

/// Returns whether PQgetResult would not block. After an interruption it waits for the statement's end too,
/// so that the caller's cleanup comes after it, but only for kCancelTimeout.
bool wait_for_result(PGconn* connection) {
  TimePoint deadline = TimePoint::max();
  while (PQisBusy(connection) == 1) {
    if (Clock::now() >= deadline) return false;
    if (!check_interruption().ok()) {
      deadline = std::min(deadline, Clock::now() + kCancelTimeout);
      const std::unique_ptr<PGcancelConn, decltype(&PQcancelFinish)> request(PQcancelCreate(connection),
                                                                             PQcancelFinish);
      PQcancelBlocking(request.get());
    }
    pollfd descriptor{.fd = PQsocket(connection), .events = POLLIN};
    poll(&descriptor, 1, kInterruptionCheckIntervalMs);
    if (PQconsumeInput(connection) == 0) break;
  }
  return true;
}

/// SQL can change the superuser's password or revoke its LOGIN attribute.
bool is_login_refusal(const Status& status) {
  return absl::StrContains(status.message(), "password authentication failed") ||
         absl::StrContains(status.message(), "is not permitted to log in");
}

/// Returns once `tenant` has a ready primary. An agent starts one only if none is live.
Status ensure_primary(ClusterClient& cluster, const proto::TenantRecord& tenant) {
  ASSIGN_OR_RETURN(const auto agents, cluster.list_nodes("agent"));
  std::vector<proto::NodeRecord> candidates;
  for (const std::string& id : catalog::rank_candidates(tenant)) {
    std::ranges::copy_if(agents, std::back_inserter(candidates),
                         [&](const auto& agent) { return agent.node().id() == id; });
  }
  ASSIGN_OR_RETURN(const auto agent, cluster.select_live_node(candidates, "candidate agent"));
  proto::StartPrimaryRequest request;
  request.set_timeline(tenant.timeline());
  request.set_reason("a command waits for the tenant");
  return cluster.run(cluster.get_client().call<proto::Writer>(agent.address(), request, kStartTimeout))
      .status();
}

Status check_primary(ClusterClient& cluster, const proto::TenantRecord& tenant, const std::string& url) {
  Status status = run_query(url, "SELECT pg_current_xact_id()").status();
  // Only a client of this primary can lift the wraparound stop limit.
  if (absl::StrContains(status.message(), "to avoid wraparound data loss"))
    status = run_query(url, "SELECT 1").status();
  // A proxy refuses a login to a stopped tenant without starting it.
  if (is_login_refusal(status)) status = ensure_primary(cluster, tenant);
  return add_context(status, fmt::format("tenant {} does not accept writes", tenant.name()));
}

Status check_replica(const proto::TenantRecord& tenant, const std::string& url) {
  const Status status = run_query(url, "SELECT 1").status();
  if (is_login_refusal(status)) return OkStatus();
  return add_context(status, fmt::format("tenant {} has no running replica", tenant.name()));
}

/// Rereads `tenant`, whose passwords and replicas another command may have changed. Without etcd it stays
/// unchanged, because a node's copy of the catalog can precede its creation.
Status refresh_tenant(ClusterClient& cluster, proto::TenantRecord& tenant) {
  catalog::EtcdClient etcd = cluster.make_etcd_client(kRefreshInterval);
  const auto stored = catalog::read_record<proto::TenantRecord>(etcd, catalog::get_tenant_key(tenant.name()));
  if (!stored.ok() || !etcd.get(catalog::kIdentityKey).value_or(std::nullopt)) return OkStatus();
  const auto& record = stored->record;
  if (!record || record->state() != proto::TenantRecord::ACTIVE ||
      (record->timeline() != tenant.timeline() &&
       std::ranges::count(record->former_timelines(), tenant.timeline()) == 0))
    return make_error(StatusCode::kAborted, "another request has deleted tenant {}", tenant.name());
  tenant = *record;
  return OkStatus();
}

Status wait_for_compute(ClusterClient& cluster, proto::TenantRecord& tenant, bool is_replica) {
  const TimePoint deadline = Clock::now() + kServingTimeout;
  while (!is_replica || !tenant.replica_agents().empty()) {
    ASSIGN_OR_RETURN(const std::string url,
                     make_tenant_url(cluster, tenant, {.is_replica = is_replica, .is_admin = true}));
    for (const TimePoint refresh_time = Clock::now() + kRefreshInterval; Clock::now() < refresh_time;) {
      Status status = is_replica ? check_replica(tenant, url) : check_primary(cluster, tenant, url);
      if (status.ok() || Clock::now() > deadline) return status;
      RETURN_IF_ERROR(check_interruption());
      std::this_thread::sleep_for(20ms);
    }
    RETURN_IF_ERROR(refresh_tenant(cluster, tenant));
  }
  return OkStatus();
}

}  // namespace

StatusOr<QueryResult> run_statement(PGconn* connection, const std::string& statement,
                                    const std::vector<std::string>& parameters) {
  RETURN_IF_ERROR(check_interruption());
  std::vector<const char*> values;
  values.reserve(parameters.size());
  for (const std::string& parameter : parameters) values.push_back(parameter.c_str());
  QueryResult result(nullptr, PQclear);
  // A replication connection has no extended protocol.
  if (PQstatus(connection) == CONNECTION_OK &&
      (values.empty() ? PQsendQuery(connection, statement.c_str())
                      : PQsendQueryParams(connection, statement.c_str(), static_cast<int>(values.size()),
                                          nullptr, values.data(), nullptr, nullptr, 0)) == 1) {
    while (wait_for_result(connection)) {
      PGresult* next_result = PQgetResult(connection);
      if (next_result == nullptr) break;
      result.reset(next_result);
    }
  }
  RETURN_IF_ERROR(check_interruption());
  if (const char* message = PQresultErrorField(result.get(), PG_DIAG_MESSAGE_PRIMARY))
    return absl::InvalidArgumentError(message);
  if (PQstatus(connection) == CONNECTION_OK && result) return result;
  return absl::UnavailableError(absl::StripAsciiWhitespace(PQerrorMessage(connection)));
}

StatusOr<Session> open_session(const std::string& url, const char* application_name) {
  const std::array<const char*, 4> keywords = {"connect_timeout", "fallback_application_name", "dbname",
                                               nullptr};
  const std::array<const char*, 4> values = {"15", application_name, url.c_str(), nullptr};
  Session session(PQconnectdbParams(keywords.data(), values.data(), 1), PQfinish);
  RETURN_IF_ERROR(run_statement(session.get(), kSessionSettings).status());
  RETURN_IF_ERROR(run_statement(session.get(), kEncodingQuery).status());
  return session;
}

StatusOr<std::string> run_query(PGconn* connection, const std::string& statement,
                                const std::vector<std::string>& parameters) {
  ASSIGN_OR_RETURN(const QueryResult result, run_statement(connection, statement, parameters));
  return PQntuples(result.get()) > 0 ? PQgetvalue(result.get(), 0, 0) : "";
}

StatusOr<std::string> run_query(const std::string& url, const std::string& statement,
                                const std::vector<std::string>& parameters) {
  ASSIGN_OR_RETURN(const Session session, open_session(url));
  return run_query(session.get(), statement, parameters);
}

Status wait_until_serving(ClusterClient& cluster, const proto::TenantRecord& tenant) {
  proto::TenantRecord current = tenant;
  RETURN_IF_ERROR(wait_for_compute(cluster, current, /*is_replica=*/false));
  return wait_for_compute(cluster, current, /*is_replica=*/true);
}

}  // namespace baton::cli
