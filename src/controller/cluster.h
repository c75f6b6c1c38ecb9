#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "consensus/quorum.h"
#include "controller/placement/inventory_cache.h"
#include "controller/placement/node_monitor.h"
#include "controller/tenant/parameter_validator.h"
#include "controller/tenant/retention.h"
#include "node/catalog_proof.h"
#include "node/node.h"

namespace baton::controller {

class OperationExecutor;
class UsageCollector;

using OptionalTenant = std::optional<proto::TenantRecord>;

/// The controller's access to the catalog and to other nodes. It belongs to the main event loop and
/// lives until the process exits.
class Cluster {
 public:
  explicit Cluster(node::Node& own_node)
      : node(own_node), monitor(own_node), validator(own_node.data_directory / "validation") {}

  node::Node& node;
  NodeMonitor monitor;
  baton::node::CatalogProof catalog_proof{node};
  ParameterValidator validator;
  OperationExecutor* operations = nullptr;
  UsageCollector* usage = nullptr;
  /// No tenant is created on fewer keepers.
  int64_t min_keeper_count = 0;
  std::shared_ptr<const TrafficMap> traffic = std::make_shared<TrafficMap>();
  /// The records of creations that this controller has placed and not yet finished.
  std::map<TimelineId, proto::TenantRecord> planned_tenants;

  /// Returns the nodes and loads of the cached catalog.
  [[nodiscard]] Inventory make_inventory() const;
  [[nodiscard]] bool is_live(const std::string& node_id) const { return monitor.get_health(node_id).is_live; }
  [[nodiscard]] bool is_busy(TimelineId timeline) const { return busy_timelines_.contains(timeline); }

  /// Runs the blocking `function(catalog::EtcdClient&)`.
  template <class Function>
  auto call_etcd(Function function) {
    return run_blocking(etcd_pool_.get_executor(),
                        [this, function = std::move(function)] { return function(*node.etcd); });
  }
  /// Fails while etcd has no catalog, in which absence proves nothing.
  Task<Status> refresh_catalog();
  /// Like refresh_catalog, but sends no request while the cache follows etcd.
  Task<Status> confirm_catalog();
  /// Like refresh_catalog, but returns Unavailable unless etcd is proven to be no older copy. Call it before
  /// data is destroyed.
  Task<Status> prove_catalog();

  /// Reads from etcd, not from the cache. Returns NotFound unless the tenant is ACTIVE.
  Task<StatusOr<proto::TenantRecord>> read_active_tenant(std::string name);
  /// As catalog::modify_record; `modify` runs on another thread.
  Task<StatusOr<OptionalTenant>> modify_tenant(std::string name,
                                               std::function<Status(OptionalTenant&)> modify);
  /// Changes the ACTIVE record of `tenant`'s timeline, or returns NotFound.
  Task<StatusOr<proto::TenantRecord>> modify_active_tenant(
      proto::TenantRecord tenant, std::function<Status(proto::TenantRecord&)> modify);

  /// Returns the states of a quorum of the keepers of `tenant`.
  Task<StatusOr<consensus::QuorumView>> read_quorum_view(proto::TenantRecord tenant, Duration timeout);

  /// Calls a registered node. An error names that node.
  template <class Reply, class Request>
  Task<StatusOr<Reply>> call_node(std::string node_id, Request request, Duration timeout) {
    const catalog::NodePtr record = node.catalog->find_node(node_id);
    if (!record) co_return make_error(StatusCode::kUnavailable, "node {} is not registered", node_id);
    auto reply = co_await node.client->call<Reply>(record->node().address(), std::move(request), timeout);
    if (!reply.ok()) co_return add_context(reply.status(), node_id);
    co_return reply;
  }

  /// Calls `node_ids` concurrently and returns the results in that order. Those that are down fail at once.
  template <class Reply, class Request>
  Task<std::vector<StatusOr<Reply>>> call_live_nodes(NodeIds node_ids, Request request, Duration timeout) {
    const auto call_if_live = [&](std::string node_id) -> Task<StatusOr<Reply>> {
      if (!co_await monitor.check_liveness(node_id))
        co_return make_error(StatusCode::kUnavailable, "{} is unreachable", node_id);
      co_return co_await call_node<Reply>(node_id, request, timeout);
    };
    std::vector<Task<StatusOr<Reply>>> calls;
    for (const std::string& node_id : node_ids) calls.push_back(call_if_live(node_id));
    co_return co_await await_all(std::move(calls));
  }

  /// Sends a request that any page server accepts to a live one, by preference one of `tenant`.
  template <class Reply, class Request>
  Task<StatusOr<Reply>> call_any_pageserver(proto::TenantRecord tenant, Request request, Duration timeout) {
    StatusOr<Reply> reply = absl::UnavailableError("no page server is reachable");
    size_t attempt_count = 0;
    for (const std::string& node_id : rank_pageservers(tenant)) {
      if (!co_await monitor.check_liveness(node_id)) continue;
      reply = co_await call_node<Reply>(node_id, request, timeout);
      if (reply.ok() || !is_retryable(reply.status()) || ++attempt_count == kMaxPageServerAttemptCount) break;
    }
    co_return reply;
  }

 private:
  friend class BusyTimeline;

  static constexpr size_t kMaxPageServerAttemptCount = 3;

  [[nodiscard]] NodeIds rank_pageservers(const proto::TenantRecord& tenant) const;

  std::multiset<TimelineId> busy_timelines_;
  mutable InventoryCache inventory_cache_{*node.catalog};
  /// Concurrent writes share etcd's disk syncs.
  asio::thread_pool etcd_pool_{32};
};

/// Marks an ended timeline that an operation is advancing, so that the repairer does not repeat that work.
class BusyTimeline {
 public:
  BusyTimeline(Cluster& cluster, TimelineId timeline)
      : timelines_(cluster.busy_timelines_), position_(timelines_.insert(timeline)) {}
  BusyTimeline(const BusyTimeline&) = delete;
  ~BusyTimeline() { timelines_.erase(position_); }

 private:
  std::multiset<TimelineId>& timelines_;
  std::multiset<TimelineId>::iterator position_;
};

/// Repeats `attempt`, which returns a Task<Status>, while its error is retryable and `deadline` is ahead.
Task<Status> retry_until(TimePoint deadline, std::function<Task<Status>()> attempt);

}  // namespace baton::controller
