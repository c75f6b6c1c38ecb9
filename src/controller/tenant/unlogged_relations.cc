#include "controller/tenant/unlogged_relations.h"

#include "consensus/swap_policy.h"
#include "protocol/agent.pb.h"

namespace baton::controller {
namespace {

constexpr Duration kRequestTimeout = 2s;
/// Covers a swap.
constexpr Duration kRetryTimeout = 5s;
/// Open transactions end with the timeline in any case.
constexpr Duration kDrainTimeout = 1s;
constexpr Duration kRenewalInterval = 250ms;
/// The agent keeps a stop for 3 s after a request.
constexpr Duration kStopLifetime = 2s;

struct Stop {
  /// The term that has confirmed its stop, or 0.
  uint64_t term = 0;
  /// When the confirmed request was sent, or when the last attempt ended without one.
  TimePoint renewal_time;
};

bool is_primary_starting(const consensus::QuorumView& view) {
  return std::ranges::any_of(view.get_states(), [](const auto& entry) {
    return entry.second.writer().phase() == proto::Writer::STARTING && !entry.second.is_writer_silent();
  });
}

/// Returns whether a primary has confirmed its stop.
Task<StatusOr<bool>> stop_primary_with_unlogged_relations(Cluster* cluster, proto::TenantRecord tenant,
                                                          std::shared_ptr<Stop> stop) {
  const StatusOr<consensus::QuorumView> view = co_await cluster->read_quorum_view(tenant, kRequestTimeout);
  const proto::Writer* writer = view.ok() ? consensus::find_ready_writer(*view) : nullptr;
  if (writer == nullptr) {
    // A starting primary revokes the previous clean stop as soon as it is ready.
    if (view.ok() && is_primary_starting(*view)) co_return absl::UnavailableError("a primary is starting");
    co_return false;
  }
  if (writer->term() != stop->term) {
    proto::FindUnloggedRelationsRequest query;
    query.set_timeline(tenant.timeline());
    CO_ASSIGN_OR_RETURN(const auto relations, co_await cluster->call_node<proto::UnloggedRelations>(
                                                  writer->agent_id(), query, kRequestTimeout));
    if (!relations.exist()) co_return false;
  }
  proto::StopPrimaryRequest request;
  request.set_timeline(tenant.timeline());
  request.set_term(writer->term());
  request.set_drain_timeout_ms(to_milliseconds(kDrainTimeout));
  request.set_is_final(true);
  // The last reference is this one once the operation's attempt has ended.
  while (stop.use_count() > 1) {
    const TimePoint request_time = Clock::now();
    CO_ASSIGN_OR_RETURN(const auto progress, co_await cluster->call_node<proto::StopProgress>(
                                                 writer->agent_id(), request, kRequestTimeout));
    if (!progress.is_complete()) continue;
    *stop = {writer->term(), request_time};
    co_return true;
  }
  co_return false;
}

Task<Status> renew_stop(Cluster* cluster, proto::TenantRecord tenant, std::weak_ptr<Stop> weak_stop) {
  if (weak_stop.expired()) co_return OkStatus();
  const StatusOr<bool> is_stopped =
      co_await stop_primary_with_unlogged_relations(cluster, std::move(tenant), weak_stop.lock());
  if (const auto stop = weak_stop.lock(); stop && !is_stopped.value_or(false))
    stop->renewal_time = Clock::now();
  co_return is_stopped.status();
}

Task<> keep_stopped(Cluster* cluster, proto::TenantRecord tenant, std::weak_ptr<Stop> weak_stop) {
  while (!weak_stop.expired()) {
    co_await sleep_for(kRenewalInterval);
    (co_await renew_stop(cluster, tenant, weak_stop)).IgnoreError();
  }
}

}  // namespace

Task<Status> save_unlogged_relations(Cluster* cluster, proto::TenantRecord tenant,
                                     Observations* observations) {
  const auto stop = std::make_shared<Stop>();
  observations->has_stop_expired = [stop] { return Clock::now() >= stop->renewal_time + kStopLifetime; };
  const Status status = co_await retry_until(
      Clock::now() + kRetryTimeout, std::bind_front(renew_stop, cluster, tenant, std::weak_ptr(stop)));
  if (status.ok()) {
    spawn(cluster->node.executor, keep_stopped(cluster, tenant, stop));
  } else {
    spdlog::warn("cannot save the unlogged tables of tenant {}: {}", tenant.name(), status);
    observations->has_stop_expired = nullptr;
  }
  co_return OkStatus();
}

Task<> save_unlogged_relations_before_sealing(Cluster* cluster, proto::TenantRecord tenant) {
  Observations observations;
  (co_await save_unlogged_relations(cluster, std::move(tenant), &observations)).IgnoreError();
}

}  // namespace baton::controller
