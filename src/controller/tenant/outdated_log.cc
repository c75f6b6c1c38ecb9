#include "controller/tenant/outdated_log.h"

#include "log_client/log_reader.h"
#include "protocol/stored_ends.pb.h"

namespace baton::controller {

Task<Status> check_log_is_current(Cluster* cluster, proto::TenantRecord tenant) {
  constexpr Duration kRequestTimeout = 3s;
  const auto states = co_await log_client::read_quorum_states(
      cluster->node.client.get(), TimelineId(tenant.timeline()), tenant.keepers(), kRequestTimeout);
  if (!states.ok()) co_return absl::UnavailableError(states.status().message());
  proto::ListWarmLogsRequest request;
  request.add_timelines(tenant.timeline());
  std::vector<std::string> errors;
  size_t warm_count = 0;
  for (const proto::LogState& state : *states) {
    const auto list =
        co_await cluster->call_node<proto::WarmLogList>(state.keeper_id(), request, kRequestTimeout);
    if (!list.ok()) continue;
    for (const auto& [timeline, log] : list->logs()) {
      if (log.is_corroborated() || ++warm_count == states->size()) co_return OkStatus();
    }
    for (const auto& [timeline, error] : list->outdated_log_errors()) errors.push_back(error);
  }
  // Every quorum of a current log has all committed WAL.
  if (!errors.empty() && errors.size() + warm_count == states->size())
    co_return absl::FailedPreconditionError(errors.front());
  co_return make_error(
      StatusCode::kUnavailable,
      "the keepers of tenant {:?} may have been restored from a backup; `baton status` names what they await",
      tenant.name());
}

Task<Status> forget_replaced_pageservers(Cluster* cluster, proto::TenantRecord tenant) {
  if (const Status status = co_await check_log_is_current(cluster, tenant); !status.ok())
    co_return absl::AbortedError(status.message());
  const auto result = co_await cluster->modify_active_tenant(tenant, [](proto::TenantRecord& current) {
    current.clear_replaced_pageservers();
    return OkStatus();
  });
  co_return result.status();
}

Task<> release_cold_wal(Cluster* cluster, proto::TenantRecord tenant) {
  // Exceeds the time in which a keeper compares a cold log with the stores.
  constexpr Duration kReleaseTimeout = 6s;
  proto::ReleaseColdWalRequest request;
  request.set_timeline(tenant.timeline());
  co_await cluster->call_live_nodes<proto::Empty>(list_ids(consensus::list_keepers(tenant.keepers())),
                                                  request, kReleaseTimeout);
}

}  // namespace baton::controller
