#include "cli/tenant_access.h"

#include <absl/strings/match.h>

#include <thread>

#include "catalog/candidates.h"
#include "catalog/records.h"
#include "protocol/agent.pb.h"
#include "sql_client/interruption.h"

namespace baton::cli {
namespace {

constexpr Duration kServingTimeout = 60s;
constexpr Duration kStartTimeout = 15s;
constexpr Duration kRefreshInterval = 1s;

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

Status wait_until_serving(ClusterClient& cluster, const proto::TenantRecord& tenant) {
  proto::TenantRecord current = tenant;
  RETURN_IF_ERROR(wait_for_compute(cluster, current, /*is_replica=*/false));
  return wait_for_compute(cluster, current, /*is_replica=*/true);
}

}  // namespace baton::cli
