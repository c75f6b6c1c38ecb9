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

Task<Status> stop_primary_with_unlogged_relations(Cluster* cluster, proto::TenantRecord tenant) {
  const StatusOr<consensus::QuorumView> view = co_await cluster->read_quorum_view(tenant, kRequestTimeout);
  const proto::Writer* writer = view.ok() ? consensus::find_ready_writer(*view) : nullptr;
  if (writer == nullptr) co_return OkStatus();
  proto::FindUnloggedRelationsRequest query;
  query.set_timeline(tenant.timeline());
  CO_ASSIGN_OR_RETURN(const auto relations, co_await cluster->call_node<proto::UnloggedRelations>(
                                                writer->agent_id(), query, kRequestTimeout));
  proto::StopPrimaryRequest request;
  request.set_timeline(tenant.timeline());
  request.set_term(writer->term());
  request.set_drain_timeout_ms(to_milliseconds(kDrainTimeout));
  for (bool is_complete = !relations.exist(); !is_complete;) {
    CO_ASSIGN_OR_RETURN(const auto progress, co_await cluster->call_node<proto::StopProgress>(
                                                 writer->agent_id(), request, kRequestTimeout));
    is_complete = progress.is_complete();
  }
  co_return OkStatus();
}

}  // namespace

Task<Status> save_unlogged_relations(Cluster* cluster, proto::TenantRecord tenant) {
  const Status status = co_await retry_until(
      Clock::now() + kRetryTimeout, std::bind_front(stop_primary_with_unlogged_relations, cluster, tenant));
  if (!status.ok()) spdlog::warn("cannot save the unlogged tables of tenant {}: {}", tenant.name(), status);
  co_return OkStatus();
}

}  // namespace baton::controller
