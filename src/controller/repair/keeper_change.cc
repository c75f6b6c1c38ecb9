#include "controller/repair/keeper_change.h"

#include <algorithm>

#include "consensus/membership.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kRequestTimeout = 3s;
/// A step without a quorum gives its slot to another tenant after this long.
constexpr Duration kQuorumTimeout = 5s;
/// So does any other step; the keepers continue to copy meanwhile.
constexpr Duration kStepTimeout = 5min;

void set_configuration(TenantRecord& tenant, const proto::Configuration& configuration) {
  proto::KeeperChange& change = *tenant.mutable_keeper_change();
  for (const proto::NodeAddress& keeper : consensus::list_keepers(tenant.keepers())) {
    if (!consensus::is_listed(configuration, keeper.id())) change.add_removed_keepers(keeper.id());
  }
  if (consensus::is_stable(configuration)) *change.mutable_target() = configuration.members();
  *tenant.mutable_keepers() = configuration;
}

/// Applies `modify` unless the stored generation has changed, and returns the current record.
Task<StatusOr<TenantRecord>> modify_generation(Cluster* cluster, TenantRecord tenant,
                                               std::function<void(TenantRecord&)> modify) {
  co_return co_await cluster->modify_active_tenant(tenant, [&](TenantRecord& current) {
    if (current.keepers().generation() == tenant.keepers().generation()) modify(current);
    return OkStatus();
  });
}

Task<StatusOr<TenantRecord>> store_configuration(Cluster* cluster, TenantRecord tenant,
                                                 proto::Configuration configuration) {
  return modify_generation(cluster, std::move(tenant),
                           [configuration = std::move(configuration)](TenantRecord& current) {
                             set_configuration(current, configuration);
                           });
}

/// Returns whether a keeper has registered with another address than `keepers` had.
bool update_addresses(const Cluster& cluster, consensus::KeeperList& keepers) {
  bool has_changed = false;
  for (proto::NodeAddress& keeper : keepers) {
    const catalog::NodePtr record = cluster.node.catalog->find_node(keeper.id());
    if (!record || record->node().address() == keeper.address()) continue;
    keeper = record->node();
    has_changed = true;
  }
  return has_changed;
}

/// Returns the next generation with the same quorums, if an address has changed. A step can need that keeper,
/// so this cannot wait for the end of the change.
std::optional<proto::Configuration> find_address_update(const Cluster& cluster,
                                                        proto::Configuration configuration) {
  bool has_changed = false;
  for (auto* keepers : {configuration.mutable_members(), configuration.mutable_new_members(),
                        configuration.mutable_learners()}) {
    has_changed |= update_addresses(cluster, *keepers);
  }
  configuration.set_generation(configuration.generation() + 1);
  return has_changed ? std::optional(configuration) : std::nullopt;
}

bool should_abort(const Cluster& cluster, const TenantRecord& tenant, Duration failover_timeout) {
  const auto is_usable = [&](const std::string& keeper_id) {
    return !cluster.monitor.get_health(keeper_id).is_down_for(failover_timeout);
  };
  const proto::Configuration& configuration = tenant.keepers();
  if (configuration.new_members().empty())
    return !std::ranges::all_of(list_ids(configuration.learners()), is_usable);
  return !consensus::has_quorum(configuration, is_usable) &&
         consensus::has_quorum(consensus::abort_membership_change(configuration), is_usable);
}

/// Returns `target` with another keeper in place of the learner `full_id`, if this change has one left to
/// try.
std::optional<consensus::KeeperList> replace_full_learner(const Cluster& cluster, const TenantRecord& tenant,
                                                          const std::string& full_id) {
  consensus::KeeperList target = tenant.keeper_change().target();
  const auto learner = std::ranges::find(target, full_id, &proto::NodeAddress::id);
  if (learner == target.end()) return std::nullopt;
  NodeIds peer_ids = list_ids(target);
  std::erase(peer_ids, full_id);
  NodeIds excluded_ids = list_ids(consensus::list_keepers(tenant.keepers()));
  std::ranges::copy(tenant.keeper_change().removed_keepers(), std::back_inserter(excluded_ids));
  const Inventory inventory = cluster.make_inventory();
  const NodeUsage* spare =
      inventory.select_node(inventory.make_demand(tenant, kKeeper, peer_ids, excluded_ids));
  if (spare == nullptr || !spare->health.is_live) return std::nullopt;
  // Only the replacement of a keeper that is down is worth a zone.
  if (inventory.count_in_zone(peer_ids, spare->node.zone()) >
          inventory.count_in_zone(peer_ids, learner->zone()) &&
      std::ranges::all_of(list_ids(tenant.keepers().members()), std::bind_front(&Cluster::is_live, &cluster)))
    return std::nullopt;
  *learner = spare->node;
  std::ranges::sort(target, {}, &proto::NodeAddress::id);
  return target;
}

/// The voters stay the same, so the aborted configuration need not be installed first.
Task<StatusOr<TenantRecord>> restart_change(Cluster* cluster, TenantRecord tenant,
                                            consensus::KeeperList target) {
  return modify_generation(cluster, std::move(tenant), [target = std::move(target)](TenantRecord& current) {
    set_configuration(current, consensus::abort_membership_change(current.keepers()));
    set_configuration(current, consensus::begin_membership_change(current.keepers(), target));
    *current.mutable_keeper_change()->mutable_target() = target;
  });
}

/// A removed keeper that is down learns the configuration from the catalog or its peers when it returns.
Task<StatusOr<TenantRecord>> complete_change(Cluster* cluster, TenantRecord tenant,
                                             proto::SetConfigurationRequest request) {
  const auto& removed_keepers = tenant.keeper_change().removed_keepers();
  co_await cluster->call_live_nodes<proto::LogState>(NodeIds(removed_keepers.begin(), removed_keepers.end()),
                                                     request, kRequestTimeout);
  const std::string description =
      fmt::format("tenant {} has keepers {} in generation {}", tenant.name(),
                  fmt::join(list_ids(tenant.keepers().members()), ", "), tenant.keepers().generation());
  spdlog::info("{}", description);
  cluster->node.events->record_event(TimelineId(tenant.timeline()), "keeper_change", description);
  co_return co_await modify_generation(cluster, tenant,
                                       [](TenantRecord& current) { current.clear_keeper_change(); });
}

/// Returns the record once it has advanced beyond the step that `tenant` describes.
Task<StatusOr<TenantRecord>> run_step(Cluster* cluster, TenantRecord tenant, Duration failover_timeout) {
  const TimelineId timeline(tenant.timeline());
  const NodeIds keeper_ids = list_ids(consensus::list_keepers(tenant.keepers()));
  consensus::KeeperList target = tenant.keeper_change().target();
  update_addresses(*cluster, target);
  consensus::MembershipStep step(timeline, tenant.keepers(), std::move(target));
  const TimePoint start_time = Clock::now();
  // By learner: since when its journal has been full.
  std::map<std::string, TimePoint> full_times;
  for (Duration delay = 5ms;; delay = std::min<Duration>(2 * delay, 200ms)) {
    if (const auto next = find_address_update(*cluster, tenant.keepers()))
      co_return co_await store_configuration(cluster, tenant, *next);
    for (const auto& state : co_await cluster->call_live_nodes<proto::LogState>(
             keeper_ids, step.make_request(), kRequestTimeout)) {
      if (!state.ok()) continue;
      step.handle_reply(*state);
      if (state->is_journal_full() && !consensus::is_voter(tenant.keepers(), state->keeper_id())) {
        full_times.try_emplace(state->keeper_id(), Clock::now());
      } else {
        full_times.erase(state->keeper_id());
      }
    }
    if (const auto next = step.get_next_configuration())
      co_return co_await store_configuration(cluster, tenant, *next);
    if (consensus::is_stable(tenant.keepers()) && step.is_installed())
      co_return co_await complete_change(cluster, tenant, step.make_request());
    if (should_abort(*cluster, tenant, failover_timeout)) {
      spdlog::warn("tenant {} returns to its old keepers, because a new one is down", tenant.name());
      co_return co_await store_configuration(cluster, tenant,
                                             consensus::abort_membership_change(tenant.keepers()));
    }
    for (auto& [keeper_id, full_time] : full_times) {
      if (Clock::now() < full_time + failover_timeout) continue;
      full_time = Clock::now();
      const auto new_target = replace_full_learner(*cluster, tenant, keeper_id);
      if (!new_target) continue;
      spdlog::warn("tenant {} moves to keepers {}, because the journal of {} is full", tenant.name(),
                   fmt::join(list_ids(*new_target), ", "), keeper_id);
      co_return co_await restart_change(cluster, tenant, *new_target);
    }
    const bool has_quorum =
        step.is_installed() &&
        consensus::has_quorum(tenant.keepers(), std::bind_front(&Cluster::is_live, cluster));
    if (step.is_outdated() || !cluster->node.catalog->find_tenant(timeline) ||
        Clock::now() - start_time > (has_quorum ? kStepTimeout : kQuorumTimeout)) {
      co_return make_error(StatusCode::kUnavailable, "keepers {} have not completed generation {}",
                           fmt::join(keeper_ids, ", "), tenant.keepers().generation());
    }
    co_await sleep_for(delay);
  }
}

}  // namespace

Task<Status> begin_keeper_change(Cluster* cluster, catalog::TenantPtr tenant, Move move) {
  consensus::KeeperList target;
  std::ranges::sort(move.new_nodes);
  for (const std::string& keeper_id : move.new_nodes) {
    const catalog::NodePtr keeper = cluster->node.catalog->find_node(keeper_id);
    if (!keeper) co_return make_error(StatusCode::kAborted, "keeper {} is not registered", keeper_id);
    *target.Add() = keeper->node();
  }
  CO_ASSIGN_OR_RETURN(
      const TenantRecord result, co_await modify_generation(cluster, *tenant, [&](TenantRecord& current) {
        if (current.has_keeper_change()) return;
        *current.mutable_keeper_change()->mutable_target() = target;
        set_configuration(current, consensus::begin_membership_change(current.keepers(), target));
      }));
  co_return result.has_keeper_change() ? OkStatus() : absl::AbortedError("the keepers have changed");
}

Task<Status> finish_keeper_change(Cluster* cluster, catalog::TenantPtr tenant, Duration failover_timeout) {
  CO_ASSIGN_OR_RETURN(TenantRecord current, co_await cluster->read_active_tenant(tenant->name()));
  while (current.has_keeper_change()) {
    CO_ASSIGN_OR_RETURN(current, co_await run_step(cluster, current, failover_timeout));
  }
  co_return OkStatus();
}

}  // namespace baton::controller
