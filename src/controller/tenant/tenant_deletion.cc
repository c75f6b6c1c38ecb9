#include "controller/tenant/tenant_deletion.h"

#include "consensus/quorum.h"
#include "controller/recovery/log_sealing.h"
#include "controller/tenant/outdated_log.h"
#include "controller/tenant/timeline_archival.h"
#include "controller/tenant/timeline_lifecycle.h"
#include "log_client/log_reader.h"

namespace baton::controller {
namespace {

using proto::Deletion;
using proto::TenantRecord;

constexpr Duration kQuorumTimeout = 5s;
constexpr Duration kArchivalWaitTimeout = 3s;

/// Leaves a failure to resume_deletions.
Task<> attempt_deletion(Cluster* cluster, TenantRecord tenant) {
  const BusyTimeline busy_timeline(*cluster, TimelineId(tenant.timeline()));
  if (const Status status = co_await continue_deletion(cluster, tenant); !status.ok())
    spdlog::warn("the data of tenant {} will be archived or deleted later: {}", tenant.name(), status);
}

/// Starts the archival of a SEALED timeline, and waits briefly, so that it usually ends before the request
/// does.
Task<> start_archival(Cluster* cluster, TenantRecord tenant) {
  const auto finished = std::make_shared<AsyncCondition>(cluster->node.executor);
  const auto run_attempt = [](Cluster* own_cluster, TenantRecord record, auto condition) -> Task<> {
    co_await attempt_deletion(own_cluster, std::move(record));
    condition->notify_all();
  };
  spawn(cluster->node.executor, run_attempt(cluster, std::move(tenant), finished));
  co_await finished->wait(Clock::now() + kArchivalWaitTimeout);
}

}  // namespace

Task<Status> check_history_can_be_retained(Cluster* cluster, TenantRecord tenant) {
  const auto states = co_await log_client::read_quorum_states(
      cluster->node.client.get(), TimelineId(tenant.timeline()), tenant.keepers(), kQuorumTimeout);
  if (!states.ok()) {
    co_return make_error(
        StatusCode::kUnavailable,
        "cannot seal the log of tenant {:?} to retain its history: {}; wait for these keepers, "
        "run `baton tenant recover`, or pass --purge",
        tenant.name(), states.status().message());
  }
  // This only directs the operator to `tenant recover`. The history's end does not depend on it.
  const Status status = co_await check_log_is_current(cluster, tenant);
  co_return absl::IsFailedPrecondition(status) ? status : OkStatus();
}

Task<Status> seal_deleted_log(Cluster* cluster, TenantRecord tenant) {
  const Status status = co_await fence_writers(cluster, tenant);
  co_return add_context(
      status, fmt::format("tenant {:?} is deleted, but nodes with an outdated catalog may "
                          "acknowledge writes until its log is sealed, which the controller keeps trying",
                          tenant.name()));
}

Task<Status> advance_ended_timelines(Cluster* cluster, const Records* records) {
  const proto::Operation& operation = records->operation;
  if (operation.deletion().purges_history() && operation.actor().is_admin()) {
    for (const Deletion& deletion : records->deletions) {
      if (catalog::get_tenant_id(deletion.tenant()).value == operation.tenant_id())
        co_await attempt_deletion(cluster, deletion.tenant());
    }
  } else if (!operation.has_recovery()) {
    co_await (operation.has_deletion() ? start_archival : attempt_deletion)(cluster,
                                                                            operation.previous_record());
  }
  co_return OkStatus();
}

Task<Status> check_log_is_unused(Cluster* cluster, TenantRecord tenant) {
  proto::GetLogStateRequest request;
  request.set_timeline(tenant.timeline());
  const NodeIds keeper_ids = list_ids(tenant.keepers().members());
  const auto states = co_await cluster->call_live_nodes<proto::LogState>(keeper_ids, request, kQuorumTimeout);
  std::set<std::string> checked_ids;
  for (size_t index = 0; index < keeper_ids.size(); ++index) {
    if (states[index].ok() || is_retired(*cluster, keeper_ids[index])) checked_ids.insert(keeper_ids[index]);
    if (states[index].ok() && (states[index]->term() != 0 ||
                               states[index]->configuration().generation() > tenant.keepers().generation())) {
      co_return make_error(
          StatusCode::kFailedPrecondition,
          "timeline {} of tenant {:?} was read in state CREATING, but {} knows it as active: "
          "etcd may be an older copy",
          TimelineId(tenant.timeline()), tenant.name(), keeper_ids[index]);
    }
  }
  if (consensus::has_quorum(tenant.keepers(),
                            [&](const std::string& id) { return checked_ids.contains(id); }))
    co_return OkStatus();
  co_return make_error(StatusCode::kUnavailable, "no quorum of keepers confirms that timeline {} is unused",
                       TimelineId(tenant.timeline()));
}

}  // namespace baton::controller
