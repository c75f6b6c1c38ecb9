#include "consensus/watch_table.h"

namespace baton::consensus {

proto::WatchLogsRequest WatchTable::Keeper::make_initial_request() const {
  proto::WatchLogsRequest request;
  for (const TimelineId timeline : timelines) request.add_add(timeline.value);
  return request;
}

bool WatchTable::watch(TimelineId timeline, const proto::Configuration& configuration) {
  const auto [entry, is_new] = logs_.try_emplace(timeline, Log{.view = QuorumView(configuration)});
  Log& log = entry->second;
  if (!is_new && !log.view.update_configuration(configuration)) return false;
  set_keepers(timeline, log, list_keepers(configuration));
  return !is_new;
}

void WatchTable::unwatch(TimelineId timeline) {
  const auto entry = logs_.find(timeline);
  if (entry == logs_.end()) return;
  set_keepers(timeline, entry->second, {});
  logs_.erase(entry);
}

bool WatchTable::update_state(const std::string& keeper_id, const proto::LogState& state) {
  const auto entry = logs_.find(TimelineId(state.timeline()));
  if (entry == logs_.end() || state.keeper_id() != keeper_id) return false;
  Log& log = entry->second;
  if (!log.keeper_ids.contains(keeper_id)) return false;
  const uint64_t previous_generation = log.view.get_configuration().generation();
  log.view.update_state(state);
  if (log.view.get_configuration().generation() != previous_generation) {
    set_keepers(entry->first, log, list_keepers(log.view.get_configuration()));
  }
  return true;
}

std::vector<TimelineId> WatchTable::clear_states(const std::string& keeper_id) {
  std::vector<TimelineId> changed_timelines;
  const Keeper* keeper = find_keeper(keeper_id);
  if (keeper == nullptr) return changed_timelines;
  for (const TimelineId timeline : keeper->timelines) {
    QuorumView& view = logs_.at(timeline).view;
    if (view.find_state(keeper_id) == nullptr) continue;
    view.clear_state(keeper_id);
    changed_timelines.push_back(timeline);
  }
  return changed_timelines;
}

const QuorumView* WatchTable::find_view(TimelineId timeline) const {
  const auto entry = logs_.find(timeline);
  return entry == logs_.end() ? nullptr : &entry->second.view;
}

const WatchTable::Keeper* WatchTable::find_keeper(const std::string& keeper_id) const {
  const auto entry = keepers_.find(keeper_id);
  return entry == keepers_.end() ? nullptr : &entry->second;
}

void WatchTable::set_keepers(TimelineId timeline, Log& log, const std::vector<proto::NodeAddress>& keepers) {
  auto removed_ids = std::exchange(log.keeper_ids, {});
  proto::WatchLogsRequest add_request;
  add_request.add_add(timeline.value);
  for (const proto::NodeAddress& node : keepers) {
    log.keeper_ids.insert(node.id());
    removed_ids.erase(node.id());
    Keeper& keeper = keepers_[node.id()];
    keeper.address = node.address();
    if (keeper.timelines.insert(timeline).second) send_request_(node.id(), add_request);
  }
  proto::WatchLogsRequest remove_request;
  remove_request.add_remove(timeline.value);
  for (const std::string& keeper_id : removed_ids) {
    log.view.clear_state(keeper_id);
    send_request_(keeper_id, remove_request);
    auto& timelines = keepers_.at(keeper_id).timelines;
    timelines.erase(timeline);
    if (timelines.empty()) keepers_.erase(keeper_id);
  }
}

}  // namespace baton::consensus
