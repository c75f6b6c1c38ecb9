#include "simulation/controller.h"

#include <numeric>

#include "simulation/quorum_invariants.h"

namespace baton::simulation {
namespace {

constexpr Duration kRequestTimeout = 3s;

}  // namespace

Controller::Controller(World& world, size_t machine_index) : Process(world, machine_index) { run_round(); }

void Controller::request_change(World& world) {
  proto::TenantRecord& tenant = world.get_tenant();
  if (world.has_control_plane_outage) return;
  if (tenant.has_keeper_change()) {
    if (consensus::is_stable(tenant.keepers()) || !world.pick_event(3)) return;
    world.record_event("membership_abort");
    return store_configuration(world, consensus::abort_membership_change(tenant.keepers()));
  }
  std::vector<size_t> indexes(World::kKeeperCount);
  std::iota(indexes.begin(), indexes.end(), 0);
  while (indexes.size() > 3)
    indexes.erase(indexes.begin() + static_cast<ptrdiff_t>(world.pick_index(indexes.size())));
  consensus::KeeperList& target = *tenant.mutable_keeper_change()->mutable_target();
  for (const size_t index : indexes) target.Add()->set_id(world.hosts[index].get_id());
  store_configuration(world, consensus::begin_membership_change(tenant.keepers(), target));
}

void Controller::store_configuration(World& world, const proto::Configuration& next) {
  proto::TenantRecord& tenant = world.get_tenant();
  if (world.has_control_plane_outage || next.generation() != tenant.keepers().generation() + 1) return;
  world.record_event("configuration", next.generation());
  if (spdlog::should_log(spdlog::level::debug)) spdlog::debug("{}", next.ShortDebugString());
  for (const proto::NodeAddress& keeper : consensus::list_keepers(tenant.keepers())) {
    if (!consensus::is_listed(next, keeper.id()))
      tenant.mutable_keeper_change()->add_removed_keepers(keeper.id());
  }
  *tenant.mutable_keepers() = next;
  check_quorums(world);
  world.handle_catalog_change();
}

void Controller::run_round() {
  schedule(world_.pick_duration(5ms, 200ms), [this] { run_round(); });
  const bool is_step_running = step_ && !step_->is_outdated() && !world_.pick_event(16);
  if (!is_step_running && !world_.has_control_plane_outage) {
    step_.reset();
    if (!world_.get_tenant().has_keeper_change()) return;
    tenant_ = world_.get_tenant();
    step_ = std::make_shared<consensus::MembershipStep>(kTimeline, tenant_.keepers(),
                                                        tenant_.keeper_change().target());
  }
  if (!step_) return;
  for (const proto::NodeAddress& keeper : consensus::list_keepers(tenant_.keepers()))
    send_request(keeper.id(), step_);
}

void Controller::send_request(const std::string& keeper_id,
                              const std::shared_ptr<consensus::MembershipStep>& step) {
  world_.find_host(keeper_id).call_from<proto::LogState>(
      *this, kRequestTimeout,
      [this, step](const StatusOr<proto::LogState>& state, std::string_view) {
        if (!state.ok() || step != step_) return;
        step->handle_reply(*state);
        finish_step();
      },
      [request = step->make_request()](Keeper& keeper, const auto& send_reply) {
        keeper.handle_set_configuration(request, [send_reply](const auto& state) { send_reply(state, {}); });
      });
}

void Controller::finish_step() {
  if (const auto next = step_->get_next_configuration()) {
    store_configuration(world_, *next);
    step_.reset();
  } else if (consensus::is_stable(tenant_.keepers()) && step_->is_installed()) {
    const auto step = std::exchange(step_, nullptr);
    for (const std::string& keeper_id : tenant_.keeper_change().removed_keepers())
      send_request(keeper_id, step);
    proto::TenantRecord& tenant = world_.get_tenant();
    if (world_.has_control_plane_outage || tenant.keepers().generation() != tenant_.keepers().generation())
      return;
    if (tenant.has_keeper_change()) world_.record_event("membership_change");
    tenant.clear_keeper_change();
  }
}

}  // namespace baton::simulation
