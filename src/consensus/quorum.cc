#include "consensus/quorum.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <span>

namespace baton::consensus {
namespace {

using Members = google::protobuf::RepeatedPtrField<proto::NodeAddress>;
using KeeperPairs = std::span<const std::pair<std::string, std::string>>;
using ValueGetter = absl::FunctionRef<std::optional<uint64_t>(const std::string&)>;

bool contains_keeper(const auto& keepers, const std::string& keeper_id) {
  return std::any_of(keepers.begin(), keepers.end(),
                     [&](const auto& keeper) { return keeper.id() == keeper_id; });
}

std::optional<uint64_t> get_majority_value(const Members& members, ValueGetter get_value) {
  absl::InlinedVector<uint64_t, 8> values;
  for (const auto& member : members) {
    if (const auto value = get_value(member.id())) values.push_back(*value);
  }
  const size_t majority_count = members.size() / 2 + 1;
  if (values.size() < majority_count) return std::nullopt;
  std::sort(values.begin(), values.end(), std::greater());
  return values[majority_count - 1];
}

uint64_t get_incarnation(const proto::LogState& state, const std::string& keeper_id) {
  const auto entry = state.incarnations().find(keeper_id);
  return entry == state.incarnations().end() ? 0 : entry->second;
}

/// Returns whether `reported_incarnation`, which some keeper knows of the sender of `state`, may be a later
/// one.
bool is_superseded(const proto::LogState& state, uint64_t reported_incarnation) {
  if (reported_incarnation > get_incarnation(state, state.keeper_id())) return true;
  return reported_incarnation != 0 && !state.lineage().empty() &&
         std::find(state.lineage().begin(), state.lineage().end(), reported_incarnation) ==
             state.lineage().end();
}

/// Returns the greatest value of a quorum that contains none of `pairs`.
std::optional<uint64_t> get_value_without_pairs(const proto::Configuration& configuration, KeeperPairs pairs,
                                                ValueGetter get_value) {
  while (!pairs.empty() && !(get_value(pairs[0].first) && get_value(pairs[0].second)))
    pairs = pairs.subspan(1);
  if (pairs.empty()) return get_quorum_value(configuration, get_value);
  const auto get_value_without = [&](const std::string& omitted_id) {
    return get_value_without_pairs(configuration, pairs.subspan(1), [&](const std::string& keeper_id) {
      return keeper_id == omitted_id ? std::nullopt : get_value(keeper_id);
    });
  };
  return std::max(get_value_without(pairs[0].first), get_value_without(pairs[0].second));
}

bool has_quorum_without_pairs(const proto::Configuration& configuration, KeeperPairs pairs,
                              absl::FunctionRef<bool(const std::string&)> predicate) {
  const auto get_value = [&](const std::string& keeper_id) {
    return predicate(keeper_id) ? std::optional<uint64_t>(1) : std::nullopt;
  };
  return get_value_without_pairs(configuration, pairs, get_value).has_value();
}

}  // namespace

std::vector<proto::NodeAddress> list_keepers(const proto::Configuration& configuration) {
  std::vector<proto::NodeAddress> keepers;
  for (const Members* members :
       {&configuration.members(), &configuration.new_members(), &configuration.learners()}) {
    for (const auto& member : *members) {
      if (!contains_keeper(keepers, member.id())) keepers.push_back(member);
    }
  }
  return keepers;
}

bool is_listed(const proto::Configuration& configuration, const std::string& keeper_id) {
  return is_voter(configuration, keeper_id) || contains_keeper(configuration.learners(), keeper_id);
}

bool is_voter(const proto::Configuration& configuration, const std::string& keeper_id) {
  return contains_keeper(configuration.members(), keeper_id) ||
         contains_keeper(configuration.new_members(), keeper_id);
}

std::optional<uint64_t> get_quorum_value(const proto::Configuration& configuration, ValueGetter get_value) {
  const auto value = get_majority_value(configuration.members(), get_value);
  if (configuration.new_members().empty()) return value;
  // An empty optional compares below every value.
  return std::min(value, get_majority_value(configuration.new_members(), get_value));
}

bool has_quorum(const proto::Configuration& configuration,
                absl::FunctionRef<bool(const std::string&)> predicate) {
  return has_quorum_without_pairs(configuration, {}, predicate);
}

void QuorumView::update_state(const proto::LogState& state) {
  update_configuration(state.configuration());
  states_[state.keeper_id()] = state;
  analyze_states();
}

void QuorumView::clear_state(const std::string& keeper_id) {
  if (states_.erase(keeper_id) > 0) analyze_states();
}

void QuorumView::analyze_states() {
  superseded_keeper_ids_.clear();
  excluded_pairs_.clear();
  for (const auto& [peer_id, peer_state] : states_) {
    // Such a peer is in no quorum, and its state may never be updated again.
    if (peer_state.configuration().generation() != configuration_.generation() ||
        !is_listed(configuration_, peer_id))
      continue;
    for (const std::string& excluded_id : peer_state.excluded_keeper_ids()) {
      if (states_.contains(excluded_id) && is_voter(configuration_, peer_id) &&
          is_voter(configuration_, excluded_id))
        excluded_pairs_.emplace_back(peer_id, excluded_id);
    }
    for (const auto& [keeper_id, state] : states_) {
      if (is_superseded(state, get_incarnation(peer_state, keeper_id)))
        superseded_keeper_ids_.insert(keeper_id);
    }
  }
}

bool QuorumView::update_configuration(const proto::Configuration& configuration) {
  if (configuration.generation() <= configuration_.generation()) return false;
  configuration_ = configuration;
  analyze_states();
  return true;
}

const proto::LogState* QuorumView::find_state(const std::string& keeper_id) const {
  const auto state = states_.find(keeper_id);
  return state == states_.end() ? nullptr : &state->second;
}

const proto::LogState* QuorumView::find_eligible_state(const std::string& keeper_id) const {
  const proto::LogState* state = find_state(keeper_id);
  if (state == nullptr || state->status() != proto::LogState::ACTIVE ||
      state->configuration().generation() != configuration_.generation()) {
    return nullptr;
  }
  return superseded_keeper_ids_.contains(keeper_id) ? nullptr : state;
}

bool QuorumView::has_quorum(absl::FunctionRef<bool(const proto::LogState&)> predicate) const {
  return has_permitted_quorum([&](const std::string& keeper_id) {
    const proto::LogState* state = find_eligible_state(keeper_id);
    return state != nullptr && predicate(*state);
  });
}

bool QuorumView::has_permitted_quorum(absl::FunctionRef<bool(const std::string&)> predicate) const {
  return has_quorum_without_pairs(configuration_, excluded_pairs_, predicate);
}

bool QuorumView::has_permitted_majority(const Members& members,
                                        absl::FunctionRef<bool(const std::string&)> predicate) const {
  proto::Configuration configuration;
  *configuration.mutable_members() = members;
  return has_quorum_without_pairs(configuration, excluded_pairs_, predicate);
}

std::optional<uint64_t> QuorumView::get_permitted_quorum_value(ValueGetter get_value) const {
  return get_value_without_pairs(configuration_, excluded_pairs_, get_value);
}

std::string describe_missing_quorum(const QuorumView& view) {
  for (const auto& [keeper_id, state] : view.get_states()) {
    if (state.status() == proto::LogState::DIVERGED)
      return "no quorum of keepers: their logs have diverged; run `baton tenant recover`";
  }
  std::vector<std::string> causes;
  for (const auto& keeper : list_keepers(view.get_configuration())) {
    if (const proto::LogState* state = view.find_eligible_state(keeper.id())) {
      for (const std::string& excluded_id : state->excluded_keeper_ids()) {
        if (view.find_eligible_state(excluded_id) != nullptr)
          causes.push_back(fmt::format("{} still excludes {}", keeper.id(), excluded_id));
      }
      continue;
    }
    causes.push_back(keeper.id() +
                     (view.find_state(keeper.id()) == nullptr ? " is unreachable" : " is recovering"));
  }
  return fmt::format("no quorum of keepers: {}", fmt::join(causes, ", "));
}

const proto::Writer* find_latest_writer(const QuorumView& view) {
  const proto::Writer* latest = nullptr;
  for (const auto& [keeper_id, state] : view.get_states()) {
    const proto::Writer& writer = state.writer();
    if (latest == nullptr ||
        std::pair(writer.term(), writer.phase()) > std::pair(latest->term(), latest->phase())) {
      latest = &writer;
    }
  }
  return latest;
}

}  // namespace baton::consensus
