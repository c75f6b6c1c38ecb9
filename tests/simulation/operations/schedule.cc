#include "simulation/operations/schedule.h"

#include <list>

#include "catalog/token_key.h"
#include "simulation/operations/checker.h"
#include "simulation/operations/controller.h"

namespace baton::operation_simulation {
namespace {

using proto::Operation;
using proto::TenantRecord;

constexpr int kStepCount = 150;
const std::array<std::string, 2> kNames = {"depot", "shop"};
const std::string kTokenName = "token";
const std::string kTokenKey = catalog::kTokenPrefix + kTokenName;
const std::array<std::string, 3> kControllerIds = {"controller-1", "controller-2", "controller-3"};

class Schedule {
 public:
  Schedule(uint64_t seed, bool prints_trace) : world_(seed), checker_(world_, prints_trace) {
    world_.check_transaction = std::bind_front(&Checker::check_transaction, &checker_);
    for (const std::string& id : kControllerIds) restart_controller(id);
    replace_token();
  }
  ~Schedule() { world_.context.reset(); }

  Status run(std::map<std::string, uint64_t>& outcome_counts) {
    world_.failure_percent = 1 + world_.draw_below(5);
    for (int step = 0; step < kStepCount; ++step) {
      if (world_.draw_percent(45)) submit_request();
      if (world_.draw_percent(7)) submit_request(/*is_project_admin=*/true);
      if (world_.draw_percent(15)) inject_fault();
      if (world_.draw_percent(5)) replace_token();
      if (world_.draw_below(kStepCount) == 0) freeze_controllers();
      run_workload();
      world_.run_for(std::chrono::milliseconds(world_.draw_below(world_.draw_percent(50) ? 100 : 2000)));
      checker_.check_histories();
      if (world_.draw_percent(10)) etcd_copies_.push_back(world_.keys);
    }
    world_.failure_percent = 0;
    world_.storage.down_ids.clear();
    world_.run_for(120s);
    checker_.check_histories();
    checker_.check_quiescence();
    for (const Operation& operation : world_.list_records<Operation>(controller::kOperationPrefix)) {
      ++outcome_counts[fmt::format("{} {}{}", controller::get_kind_name(operation),
                                   operation.error_code() == 0 ? "succeeded" : "failed",
                                   operation.takeover_count() > 0 ? " after a takeover" : "")];
    }
    if (!etcd_copies_.empty()) restore_etcd();
    return world_.violation;
  }

 private:
  const auto& draw_element(const auto& elements) { return elements[world_.draw_below(elements.size())]; }

  void restart_controller(const std::string& id) {
    if (directory_.contains(id)) directory_[id]->is_killed = true;
    controllers_.emplace_back(world_, directory_, id);
  }

  void inject_fault() {
    const uint64_t kind = world_.draw_below(6);
    if (kind == 0) restart_controller(draw_element(kControllerIds));
    if (kind == 1)
      directory_[draw_element(kControllerIds)]->resume_time_us =
          world_.time_us + static_cast<int64_t>(world_.draw_below(15'000'000));
    if (kind == 2) world_.storage.down_ids.insert(draw_element(kKeeperIds));
    if (kind == 3)
      world_.storage.down_ids.insert(world_.draw_percent(50) ? kBucketId : draw_element(kPageServerIds));
    if (kind >= 4) world_.storage.down_ids.clear();
  }

  void replace_token() { world_.commit_writes({{.key = kTokenKey, .value = ""}}).IgnoreError(); }

  void freeze_controllers() {
    const Duration duration = controller::kMaxInterruption + 1min;
    for (const auto& [id, controller] : directory_)
      controller->resume_time_us = world_.time_us + duration / 1us;
    world_.run_for(duration);
  }

  /// A writer with an outdated catalog can use any timeline that was ever active.
  void run_workload() {
    for (TenantRecord& tenant : world_.list_records<TenantRecord>(catalog::kTenantPrefix)) {
      if (tenant.state() != TenantRecord::ACTIVE) continue;
      if (std::ranges::count(seen_records_, tenant.timeline(), &TenantRecord::timeline) == 0)
        seen_records_.push_back(tenant);
      world_.storage.ingest_wal(tenant.timeline(), draw_element(kPageServerIds), world_.draw_percent(10));
      tenant.set_size_bytes(tenant.size_bytes() + 1);
      if (world_.draw_percent(30))
        world_
            .commit_writes(
                {{.key = catalog::get_tenant_key(tenant.name()), .value = encode_stored_message(tenant)}})
            .IgnoreError();
    }
    for (const TenantRecord& record : seen_records_) world_.storage.attempt_commit(record.timeline());
  }

  void draw_options(proto::TenantOptions& options) {
    const uint64_t kind = world_.draw_below(5);
    if (kind <= 1) options.set_is_protected(world_.draw_percent(30));
    if (kind == 2) options.set_retention_seconds(1 + world_.draw_below(200));
    if (kind == 3) options.set_expires_at_us(world_.time_us + 5'000'000);
    if (kind == 4) (*options.mutable_settings())["work_mem"] = world_.draw_percent(50) ? kFatalValue : "8MB";
  }

  void draw_deletion(const std::string& name, proto::DeleteTenantRequest& request) {
    request.set_name(name);
    request.set_purges_history(world_.draw_percent(50));
    if (seen_records_.empty()) return;
    if (world_.draw_percent(15)) request.set_expected_timeline(draw_element(seen_records_).timeline());
    if (world_.draw_percent(15)) request.set_tenant_id(draw_element(seen_records_).id());
  }

  Operation draw_request(bool is_project_admin) {
    Operation operation;
    operation.set_id(world_.random() | 1);
    operation.set_tenant_name(draw_element(kNames));
    operation.mutable_actor()->set_is_admin(is_project_admin || world_.draw_percent(75));
    if (is_project_admin || (!operation.actor().is_admin() && world_.draw_percent(50)))
      operation.mutable_actor()->set_project("ci");
    if (world_.draw_percent(50)) {
      operation.mutable_actor()->set_name(kTokenName);
      operation.set_token_revision(world_.get_revision(kTokenKey));
    }
    const uint64_t kind = world_.draw_below(16);
    if (kind <= 2) operation.mutable_creation();
    if (kind == 3) operation.mutable_creation()->set_source_name(draw_element(kNames));
    if (kind == 4) operation.mutable_creation()->set_is_undeletion(true);
    if (kind >= 5 && kind <= 7) operation.mutable_restore();
    if (kind == 8) operation.mutable_recovery();
    if (kind == 9) operation.mutable_split()->set_new_shard_count(world_.draw_percent(70) ? 2 : 4);
    if (kind == 10 || kind == 11) draw_options(*operation.mutable_update()->mutable_options());
    // The API refuses this for a token with a project.
    if (operation.has_update() && operation.actor().project().empty() && world_.draw_percent(50))
      operation.mutable_update()->mutable_options()->set_project(world_.draw_percent(50) ? "ci" : "");
    if (kind >= 12) draw_deletion(operation.tenant_name(), *operation.mutable_deletion());
    return operation;
  }

  /// Some requests repeat the idempotency key of the previous one, and some that of any earlier one.
  /// A request without a key has no request_hash, and its id is never sent again.
  void submit_request(bool is_project_admin = false) {
    if (world_.draw_percent(30)) return send_request(draw_request(is_project_admin));
    if (requests_.empty() || world_.draw_percent(78))
      requests_.emplace_back(draw_request(is_project_admin)).set_request_hash("hash");
    if (world_.draw_percent(10)) send_request(draw_element(requests_));
    send_request(requests_.back());
  }

  void send_request(const Operation& request) {
    spawn(world_.context->get_executor(),
          directory_[draw_element(kControllerIds)]->submit_operation(request));
  }

  /// The catalog's backup reveals the older copy, unless it is as old.
  void restore_etcd() {
    world_.keys = draw_element(etcd_copies_);
    world_.is_catalog_proven = world_.draw_percent(70);
    checker_.is_etcd_restored = true;
    for (const std::string& id : kControllerIds) restart_controller(id);
    world_.run_for(10s);
  }

  World world_;
  Checker checker_;
  Controller::Directory directory_;
  std::list<Controller> controllers_;
  std::vector<TenantRecord> seen_records_;
  std::vector<KeyMap> etcd_copies_;
  std::vector<Operation> requests_;
};

}  // namespace

Status run_schedule(uint64_t seed, bool prints_trace, std::map<std::string, uint64_t>& outcome_counts) {
  return Schedule(seed, prints_trace).run(outcome_counts);
}

}  // namespace baton::operation_simulation
