#include "controller/operation/cluster_environment.h"

#include "common/crypto.h"
#include "controller/recovery/tenant_recovery.h"
#include "controller/tenant/retention_clock.h"
#include "controller/tenant/tenant_creation.h"
#include "controller/tenant/tenant_deletion.h"
#include "controller/tenant/tenant_flush.h"
#include "controller/tenant/tenant_split.h"
#include "controller/tenant/tenant_update.h"
#include "controller/tenant/unlogged_relations.h"

namespace baton::controller {
namespace {

constexpr Duration kExecutorCheckTimeout = 4s;

class ClusterEnvironment : public OperationEnvironment {
 public:
  explicit ClusterEnvironment(Cluster& cluster) : cluster_(&cluster), notified_(cluster.node.executor) {}

  int64_t get_time_us() override { return get_unix_time_us(); }
  ClockReadings read_clocks() override {
    // In this order, the two readings are equal if the clocks agree.
    const int64_t latest_us = get_latest_time_us();
    const int64_t cluster_us = get_cluster_time_us();
    return {.cluster_us = cluster_us,
            .earliest_us = get_earliest_time_us(),
            .latest_us = std::max(latest_us, cluster_us)};
  }
  uint64_t generate_id() override { return generate_random_id(); }
  Task<> wait_for_notification(Duration timeout) override { co_await notified_.wait(Clock::now() + timeout); }
  void notify_waiters() override { notified_.notify_all(); }

  Task<StatusOr<std::optional<catalog::KeyValue>>> read_key(std::string key) override {
    return cluster_->call_etcd([key](catalog::EtcdClient& etcd) { return etcd.get(key); });
  }

  Task<StatusOr<catalog::KeyRange>> read_prefix(std::string prefix) override {
    return cluster_->call_etcd([prefix](catalog::EtcdClient& etcd) { return etcd.get_prefix(prefix); });
  }

  Task<Status> commit_writes(std::vector<catalog::ConditionalWrite> writes,
                             std::vector<catalog::RevisionCondition> conditions) override {
    CO_RETURN_IF_ERROR(co_await cluster_->confirm_catalog());
    co_return co_await cluster_->call_etcd(
        [&](catalog::EtcdClient& etcd) { return etcd.commit_writes(writes, conditions); });
  }

  Task<bool> is_executor_running(proto::Operation operation) override {
    proto::CheckExecutorRequest request;
    request.set_executor_id(operation.executor_id());
    co_return (
        co_await cluster_->call_node<proto::Empty>(operation.controller_id(), request, kExecutorCheckTimeout))
        .ok();
  }

  Task<Status> run_effect(Effect effect, const Records* records, Observations* observations) override {
    const proto::Operation& operation = records->operation;
    switch (effect) {
      case Effect::kProveCatalog:
        return cluster_->prove_catalog();
      case Effect::kCheckLogIsUnused:
        return check_log_is_unused(cluster_, *find_unfinished_timeline(*records->tenant));
      case Effect::kPlan:
        return plan_operation(records, observations);
      case Effect::kCreateTimeline:
        return (operation.has_creation() ? create_first_timeline : create_successor_timeline)(
            cluster_, records, observations);
      case Effect::kCreateLog:
        return (operation.has_creation() ? create_log : create_successor_log)(cluster_, observations->plan);
      case Effect::kReadVerifiers:
        return (operation.has_creation() ? read_source_verifiers : read_replaced_verifiers)(cluster_, records,
                                                                                            observations);
      case Effect::kCheckReplacement:
        return check_replacement(cluster_, records, observations);
      case Effect::kSaveUnloggedRelations:
        return save_unlogged_relations(cluster_, *records->tenant, observations);
      case Effect::kStopWriters:
        return stop_writers(records, observations);
      case Effect::kAdvanceEndedTimelines:
        return advance_ended_timelines(cluster_, records);
      case Effect::kAwaitOptions:
      case Effect::kAwaitRevertedOptions:
        return wait_for_update(cluster_, records);
      case Effect::kSplitManifests:
        break;
    }
    return split_manifests(cluster_, *records->tenant);
  }

 private:
  Task<Status> stop_writers(const Records* records, Observations* observations) {
    const proto::Operation& operation = records->operation;
    // The result is missing after a takeover, and after the stop has expired.
    if (!operation.has_recovery() && !observations->results.contains(Effect::kSaveUnloggedRelations))
      co_await save_unlogged_relations_before_sealing(cluster_, operation.previous_record());
    co_return co_await (operation.has_deletion() ? seal_deleted_log(cluster_, operation.previous_record())
                                                 : stop_replaced_writers(cluster_, records, observations));
  }

  Task<Status> plan_operation(const Records* records, Observations* observations) {
    const proto::Operation& operation = records->operation;
    if (operation.has_creation()) return plan_creation(cluster_, records, observations);
    if (operation.has_update()) return plan_update(cluster_, records, observations);
    if (operation.has_deletion()) return check_history_can_be_retained(cluster_, *records->tenant);
    if (operation.has_split()) return prepare_manifests_for_copy(cluster_, *records->tenant);
    return plan_replacement(cluster_, records, observations);
  }

  Cluster* cluster_;
  AsyncCondition notified_;
};

}  // namespace

std::unique_ptr<OperationEnvironment> make_cluster_environment(Cluster& cluster) {
  return std::make_unique<ClusterEnvironment>(cluster);
}

}  // namespace baton::controller
