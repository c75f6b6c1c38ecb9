#include "controller/recovery/log_sealing.h"

#include "consensus/election.h"

namespace baton::controller {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr Duration kFenceTimeout = 5s;

}  // namespace

Task<consensus::QuorumView> request_final_term(Cluster* cluster, proto::TenantRecord tenant) {
  proto::SetConfigurationRequest request;
  request.set_timeline(tenant.timeline());
  request.set_minimum_term(consensus::kFinalTerm.value);
  consensus::QuorumView view(tenant.keepers());
  while (request.configuration().generation() != view.get_configuration().generation()) {
    *request.mutable_configuration() = view.get_configuration();
    for (const auto& state : co_await cluster->call_live_nodes<proto::LogState>(
             list_ids(consensus::list_keepers(request.configuration())), request, kRequestTimeout)) {
      if (state.ok()) view.update_state(*state);
    }
  }
  co_return view;
}

Task<Status> fence_writers(Cluster* cluster, proto::TenantRecord tenant, NodeIds stopped_ids) {
  co_return co_await retry_until(Clock::now() + kFenceTimeout, [&]() -> Task<Status> {
    const consensus::QuorumView view = co_await request_final_term(cluster, tenant);
    const auto rejects_writers = [&](const std::string& keeper_id) {
      const proto::LogState* state = view.find_state(keeper_id);
      if (state == nullptr) return std::ranges::count(stopped_ids, keeper_id) > 0;
      return consensus::is_sealed(*state) || state->status() == proto::LogState::REMOVED;
    };
    if (view.has_permitted_quorum(rejects_writers)) co_return OkStatus();
    co_return absl::UnavailableError(describe_missing_quorum(view));
  });
}

}  // namespace baton::controller
