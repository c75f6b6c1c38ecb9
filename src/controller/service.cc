#include "controller/service.h"

#include "common/crypto.h"
#include "console/console.h"
#include "controller/api/audit_log.h"
#include "controller/api/server.h"
#include "controller/backup/backup_service.h"
#include "controller/etcd_maintenance.h"
#include "controller/event_collector.h"
#include "controller/operation/cluster_environment.h"
#include "controller/operation/reconciler.h"
#include "controller/operation/requests.h"
#include "controller/placement/load_monitor.h"
#include "controller/placement/placement.h"
#include "controller/placement/split_policy.h"
#include "controller/recovery/catalog_backup.h"
#include "controller/recovery/catalog_restoration.h"
#include "controller/repair/node_drain.h"
#include "controller/repair/owner_access.h"
#include "controller/repair/owner_lag.h"
#include "controller/repair/repairer.h"
#include "controller/tenant/deleted_tenants.h"
#include "controller/tenant/tenant_flush.h"
#include "controller/tenant/tombstones.h"
#include "controller/usage/usage_collector.h"
#include "controller/usage/usage_documents.h"
#include "node/node_options.h"

namespace baton::controller {
namespace {

/// A fleet is new if neither this node nor object storage has a catalog.
Status start_etcd_of_new_fleet(const node::Node& node) {
  if (node.catalog->is_loaded() || !node.etcd->has_empty_member()) return OkStatus();
  if (const Status status = node::read_backup(node).status(); !absl::IsNotFound(status)) return status;
  return node.etcd->request_first_start(node.secret.derive_secret(catalog::kFirstStartPurpose));
}

/// Marks a new catalog. If this node or object storage has another one, etcd lost its data and stays
/// unmarked.
Task<Status> create_catalog_identity(Cluster* cluster) {
  CO_RETURN_IF_ERROR(co_await cluster->call_etcd([&](catalog::EtcdClient&) {
    Status status = cluster->node.catalog->refresh();
    if (absl::IsUnavailable(status)) RETURN_IF_ERROR(start_etcd_of_new_fleet(cluster->node));
    return status;
  }));
  if (cluster->node.catalog->get_header().catalog_id() != 0) co_return OkStatus();
  const Status backup_status = (co_await read_catalog_backup(cluster)).status();
  if (!absl::IsNotFound(backup_status)) {
    CO_RETURN_IF_ERROR(backup_status);
    co_return absl::FailedPreconditionError(
        "etcd is empty, but object storage has a catalog: run `baton catalog restore`");
  }
  proto::CatalogIdentity identity;
  identity.set_id(generate_random_id());
  co_return co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return etcd.put(catalog::kIdentityKey, encode_stored_message(identity), 0).status();
  });
}

Task<> initialize_catalog(Cluster* cluster) {
  constexpr int kSilentAttemptCount = 30;
  for (int attempt = 1;; ++attempt) {
    const Status status = co_await create_catalog_identity(cluster);
    if (status.ok()) co_return;
    if (attempt == kSilentAttemptCount) spdlog::error("cannot open the catalog: {}", status);
    co_await sleep_for(attempt < kSilentAttemptCount ? 100ms : 1s);
  }
}

RepairOptions read_repair_options(Settings& settings) {
  const RepairOptions defaults;
  return {.failover_timeout = settings.get_duration("failover_timeout", defaults.failover_timeout),
          .dead_timeout = settings.get_duration("dead_timeout", defaults.dead_timeout),
          .balance_delay = settings.get_duration("balance_delay", defaults.balance_delay),
          .is_balancing_enabled = settings.get_boolean("balance", defaults.is_balancing_enabled),
          .balances_primaries = settings.get_boolean("balance_primaries", defaults.balances_primaries),
          .max_concurrent_moves = static_cast<size_t>(
              settings.get_integer("max_concurrent_moves", defaults.max_concurrent_moves, 1, 1024))};
}

class ControllerService : public node::Service {
 public:
  explicit ControllerService(Settings& settings)
      : repair_options_(read_repair_options(settings)),
        compaction_interval_(settings.get_duration("etcd_compaction_interval", 5min)),
        backup_interval_(settings.get_duration("backup_interval", 5min)),
        audit_upload_interval_(settings.get_duration("audit_upload_interval", 10min)),
        usage_upload_interval_(settings.get_duration("usage_upload_interval", 5min)),
        load_window_(settings.get_duration("load_window", 5min)),
        max_shard_bytes_(settings.get_size("max_shard_size", 128 * kGiB)),
        min_keeper_count_(settings.get_integer("min_keepers", kKeeperCount, 1, kKeeperCount)),
        etcd_endpoints_(node::read_etcd_endpoints(settings)) {
    if (backup_interval_ < 1s) settings.reject("backup_interval", "the minimum is 1s");
    if (load_window_ < 3s || load_window_ > 5min)
      settings.reject("load_window", "it must be from 3s to 5min");
    if (max_shard_bytes_ < 32 * kMiB) settings.reject("max_shard_size", "the minimum is 32MB");
    if (audit_upload_interval_ < 1s) settings.reject("audit_upload_interval", "the minimum is 1s");
    if (usage_upload_interval_ < 1s || usage_upload_interval_ > 30min)
      settings.reject("usage_upload_interval", "it must be from 1s to 30min");
    if (compaction_interval_ < 100ms) settings.reject("etcd_compaction_interval", "the minimum is 100ms");
  }

  Status start(node::Node& node) override {
    cluster_ = std::make_unique<Cluster>(node);
    cluster_->min_keeper_count = min_keeper_count_;
    environment_ = make_cluster_environment(*cluster_);
    operations_ = std::make_unique<OperationExecutor>(*environment_, node.get_id());
    cluster_->operations = operations_.get();
    node.router->add_async_handler<proto::CheckExecutorRequest>(
        std::bind_front(check_executor, cluster_.get()));
    add_operation(create_tenant);
    add_operation(delete_tenant);
    add_operation(flush_tenant);
    add_operation(split_tenant);
    add_operation(drain_node);
    add_operation(back_up_catalog_now);
    add_operation(restore_catalog);
    add_operation(recover_tenant);
    api::add_api_handlers(*cluster_);
    console::add_console_routes(node, etcd_endpoints_);
    election_ = std::make_unique<LeaderElection>(*cluster_);
    backup_ = std::make_unique<BackupService>(*cluster_, *election_, backup_interval_);
    repairer_ = std::make_unique<Repairer>(*cluster_, *election_, repair_options_);
    usage_ = std::make_unique<UsageCollector>(*cluster_, *election_, usage_upload_interval_);
    cluster_->usage = usage_.get();
    add_console_usage_route(*cluster_);
    spawn(node.executor, initialize_catalog(cluster_.get()));
    spawn(node.executor, reconcile_operations(cluster_.get(), election_.get()));
    spawn(node.executor, back_up_catalog(cluster_.get(), election_.get()));
    spawn(node.executor, complete_restorations(cluster_.get(), election_.get()));
    spawn(node.executor, split_large_tenants(cluster_.get(), election_.get(), max_shard_bytes_));
    spawn(node.executor, monitor_load(cluster_.get(), election_.get(), load_window_));
    spawn(node.executor, replace_lagging_owners(cluster_.get(), election_.get()));
    spawn(node.executor, replace_owners_without_object_storage(cluster_.get(), election_.get()));
    spawn(node.executor, sweep_tombstones(cluster_.get(), election_.get()));
    spawn(node.executor, api::archive_audit_log(cluster_.get(), election_.get(), audit_upload_interval_));
    spawn(node.executor, collect_events(cluster_.get()));
    spawn(node.executor, compact_etcd_history(cluster_.get(), election_.get(), compaction_interval_));
    spawn(node.executor, repair_full_etcd(cluster_.get()));
    return OkStatus();
  }

  Task<> stop() override { return usage_->flush_usage(); }

  void collect_metrics(metrics::Snapshot& snapshot) const override {
    backup_->collect_metrics(snapshot);
    usage_->collect_metrics(snapshot);
  }
  void collect_waits(std::vector<Wait>& waits) const override {
    cluster_->catalog_proof.collect_waits(waits);
  }

 private:
  template <class Reply, class Request>
  void add_operation(Task<StatusOr<Reply>> (*operation)(Cluster*, Request)) {
    cluster_->node.router->add_async_handler<Request>(
        [this, operation](Request request) { return run_operation(operation, std::move(request)); });
  }

  /// No operation refuses, or places a tenant, by a failed probe from before its request.
  template <class Reply, class Request>
  Task<StatusOr<Reply>> run_operation(Task<StatusOr<Reply>> (*operation)(Cluster*, Request),
                                      Request request) {
    co_await cluster_->monitor.recheck_down_nodes();
    co_return co_await operation(cluster_.get(), std::move(request));
  }

  RepairOptions repair_options_;
  Duration compaction_interval_;
  Duration backup_interval_;
  Duration audit_upload_interval_;
  Duration usage_upload_interval_;
  Duration load_window_;
  uint64_t max_shard_bytes_;
  int64_t min_keeper_count_;
  std::vector<std::string> etcd_endpoints_;
  std::unique_ptr<Cluster> cluster_;
  std::unique_ptr<OperationEnvironment> environment_;
  std::unique_ptr<OperationExecutor> operations_;
  std::unique_ptr<LeaderElection> election_;
  std::unique_ptr<BackupService> backup_;
  std::unique_ptr<Repairer> repairer_;
  std::unique_ptr<UsageCollector> usage_;
};

}  // namespace

std::unique_ptr<node::Service> make_service(Settings& settings) {
  return std::make_unique<ControllerService>(settings);
}

}  // namespace baton::controller
