#include "pageserver/service.h"

#include "backup/jobs.h"
#include "node/catalog_proof.h"
#include "node/clock_monitor.h"
#include "node/disk_monitor.h"
#include "node/object_storage.h"
#include "pageserver/backup/backup_handlers.h"
#include "pageserver/distribution/distributor.h"
#include "pageserver/family_check.h"
#include "pageserver/read_handlers.h"
#include "pageserver/store/postgres_redo.h"
#include "pageserver/stored_ends_handler.h"
#include "pageserver/timeline_handlers.h"
#include "protocol/fleet.pb.h"

namespace baton::pageserver {
namespace {

constexpr Duration kSweepInterval = 1s;
/// Every busy shard deletes layers, and each would otherwise read all deletion records from etcd.
constexpr Duration kMaxDeletionListAge = 10s;

class PageServer final : public node::Service {
 public:
  explicit PageServer(Options options) : options_(std::move(options)) {}

  Status start(node::Node& node) override {
    if (!node.object_store)
      return make_error(StatusCode::kInvalidArgument, "a page server needs object storage");
    ASSIGN_OR_RETURN(const PostgresRuntime runtime, PostgresRuntime::open(options_.postgres_user));
    context_ = std::make_unique<Context>(
        options_, node.data_directory, backup::make_fallback_store(node.object_store, node.secret),
        std::make_unique<PostgresRedo>(runtime, std::max<Duration>(options_.idle_timeout, 1s)));
    node_ = &node;
    context_->node_id = node.get_id();
    context_->zone = node.record.node().zone();
    context_->catalog = &*node.catalog;
    context_->etcd = &*node.etcd;
    context_->prove_catalog = [this, &node] { return run_on(node.executor, prove_catalog(&node)); };
    template_ = std::make_unique<TenantTemplate>(context_->storage, runtime, node.data_directory / "initdb");
    context_->tenant_template = template_.get();
    context_->check_members = std::bind_front(&FamilyCheck::check_members,
                                              std::make_shared<FamilyCheck>(*context_, kMaxDeletionListAge));
    distributor_ = std::make_unique<Distributor>(
        *context_, node::start_event_loops("ps-feed", options_.ingest_thread_count),
        node.secret.get_cluster_credential());
    context_->distributor = distributor_.get();
    distributor_->add_handler(*node.router);
    registry_ = std::make_unique<Registry>(*context_, node);
    RETURN_IF_ERROR(registry_->start());

    node.record.set_capacity_bytes(context_->cache.get_limits().disk_bytes);
    node.connection_executors = node::start_event_loops("ps-serve", options_.serving_thread_count);
    add_read_handlers(*node.router, *context_, *registry_);
    add_state_handlers(*node.router, *context_, *registry_);
    add_stored_ends_handler(*node.router, *context_, *registry_);
    add_role_handlers(node, *context_, *registry_);
    add_backup_handlers(node);
    add_lifecycle_handlers(node, *context_, *registry_, *template_);
    node.router->add_handler<proto::SwapNotice>(
        [this](const rpc::Responder&, proto::SwapNotice&& notice, auto) {
          context_->swaps.record_notice(TimelineId(notice.timeline()), Clock::now());
        });
    disk_monitor_.emplace(node);
    node::start_clock_monitor(node);
    spawn(node::start_event_loops("ps-cache", 1).front(), sweep_cache());
    return OkStatus();
  }

  [[nodiscard]] bool is_recovering() const override { return registry_->is_recovering(); }
  [[nodiscard]] Status check_health() const override {
    RETURN_IF_ERROR(disk_monitor_->check_health());
    return context_->full_disk.check_health();
  }
  void collect_metrics(metrics::Snapshot& snapshot) const override { registry_->collect_metrics(snapshot); }
  void collect_waits(std::vector<Wait>& waits) const override {
    if (catalog_proof_) catalog_proof_->collect_waits(waits);
    for (const TimelinePtr& timeline : registry_->list_timelines()) {
      if (timeline->sync.is_object_storage_failing)
        node::collect_object_store_wait(*node_, timeline->key.timeline, waits);
    }
  }

 private:
  Task<Status> prove_catalog(node::Node* node) {
    if (!catalog_proof_) catalog_proof_.emplace(*node);
    co_return co_await catalog_proof_->check_current();
  }

  /// Blocks its own event loop.
  Task<> sweep_cache() {
    while (true) {
      co_await sleep_for(kSweepInterval);
      context_->cache.sweep();
      std::error_code error;
      const uint64_t available_bytes = std::filesystem::space(node_->data_directory, error).available;
      if (!error) context_->full_disk.record_available_bytes(available_bytes, Clock::now());
    }
  }

  Options options_;
  const node::Node* node_ = nullptr;
  std::unique_ptr<Context> context_;
  std::unique_ptr<TenantTemplate> template_;
  std::unique_ptr<Distributor> distributor_;
  std::unique_ptr<Registry> registry_;
  std::optional<node::DiskMonitor> disk_monitor_;
  /// Created when history first expires.
  std::optional<node::CatalogProof> catalog_proof_;
};

}  // namespace

std::unique_ptr<node::Service> make_service(Settings& settings) {
  return std::make_unique<PageServer>(Options::read(settings));
}

}  // namespace baton::pageserver
