#include "controller/cluster.h"

#include "log_client/log_reader.h"

#include <algorithm>

namespace baton::controller {
namespace {

constexpr Duration kIdentityTimeout = 10s;

}  // namespace

Inventory Cluster::make_inventory() const {
  return inventory_cache_.make_inventory(monitor, traffic, planned_tenants);
}

Task<Status> Cluster::confirm_catalog() {
  return node.catalog->is_current() ? catalog_proof.check_not_behind() : refresh_catalog();
}

Task<Status> Cluster::prove_catalog() {
  CO_RETURN_IF_ERROR(co_await refresh_catalog());
  co_return co_await catalog_proof.check_current();
}

Task<Status> Cluster::refresh_catalog() {
  // The first controller of a new cluster creates the identity just after its start.
  for (const TimePoint deadline = Clock::now() + kIdentityTimeout;; co_await sleep_for(50ms)) {
    CO_RETURN_IF_ERROR(co_await call_etcd([&](catalog::EtcdClient&) { return node.catalog->refresh(); }));
    if (node.catalog->is_loaded()) co_return co_await catalog_proof.check_not_behind();
    if (Clock::now() >= deadline)
      co_return absl::UnavailableError(
          "etcd has no catalog yet; if it lost its data, run `baton catalog restore`");
  }
}

Task<StatusOr<proto::TenantRecord>> Cluster::read_active_tenant(std::string name) {
  CO_RETURN_IF_ERROR(co_await confirm_catalog());
  CO_ASSIGN_OR_RETURN(auto current, co_await call_etcd([&](catalog::EtcdClient& etcd) {
                        return catalog::read_record<proto::TenantRecord>(etcd, catalog::get_tenant_key(name));
                      }));
  if (!current.record || current.record->state() != proto::TenantRecord::ACTIVE)
    co_return make_missing_tenant_error(name);
  co_return *std::move(current.record);
}

Task<StatusOr<OptionalTenant>> Cluster::modify_tenant(std::string name,
                                                      std::function<Status(OptionalTenant&)> modify) {
  CO_RETURN_IF_ERROR(co_await confirm_catalog());
  co_return co_await call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::modify_record<proto::TenantRecord>(etcd, catalog::get_tenant_key(name), modify);
  });
}

Task<StatusOr<proto::TenantRecord>> Cluster::modify_active_tenant(
    proto::TenantRecord tenant, std::function<Status(proto::TenantRecord&)> modify) {
  CO_ASSIGN_OR_RETURN(OptionalTenant result,
                      co_await modify_tenant(tenant.name(), [&](OptionalTenant& current) {
                        const bool is_active = current && current->timeline() == tenant.timeline() &&
                                               current->state() == proto::TenantRecord::ACTIVE;
                        return is_active ? modify(*current) : make_missing_tenant_error(tenant.name());
                      }));
  co_return *std::move(result);
}

Task<StatusOr<consensus::QuorumView>> Cluster::read_quorum_view(proto::TenantRecord tenant,
                                                                Duration timeout) {
  CO_ASSIGN_OR_RETURN(const auto states,
                      co_await log_client::read_quorum_states(
                          node.client.get(), TimelineId(tenant.timeline()), tenant.keepers(), timeout));
  consensus::QuorumView view(tenant.keepers());
  for (const proto::LogState& state : states) view.update_state(state);
  co_return view;
}

NodeIds Cluster::rank_pageservers(const proto::TenantRecord& tenant) const {
  NodeIds node_ids;
  const auto add_node = [&](const std::string& node_id) {
    if (std::ranges::count(node_ids, node_id) == 0) node_ids.push_back(node_id);
  };
  for (const auto& shard : tenant.shards()) std::ranges::for_each(shard.pageservers(), add_node);
  for (const catalog::NodePtr& record : node.catalog->list_nodes(kPageServer)) add_node(record->node().id());
  return node_ids;
}

Task<Status> retry_until(TimePoint deadline, std::function<Task<Status>()> attempt) {
  for (Duration delay = 10ms;; delay = std::min<Duration>(2 * delay, 500ms)) {
    const Status status = co_await attempt();
    if (status.ok() || !is_retryable(status) || Clock::now() + delay >= deadline) co_return status;
    co_await sleep_for(delay);
  }
}

}  // namespace baton::controller
