#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "protocol/keeper.pb.h"

namespace baton::consensus {

/// Returns members, new members and learners, each once.
std::vector<proto::NodeAddress> list_keepers(const proto::Configuration& configuration);

/// Returns whether `keeper_id` is a member, a new member or a learner.
bool is_listed(const proto::Configuration& configuration, const std::string& keeper_id);

/// Returns whether `keeper_id` is a member or a new member.
bool is_voter(const proto::Configuration& configuration, const std::string& keeper_id);

/// Returns whether the keepers that satisfy `predicate` include a majority of each member set.
bool has_quorum(const proto::Configuration& configuration,
                absl::FunctionRef<bool(const std::string& keeper_id)> predicate);

/// Returns the greatest value that a quorum has reached. Keepers without a value have reached nothing.
std::optional<uint64_t> get_quorum_value(
    const proto::Configuration& configuration,
    absl::FunctionRef<std::optional<uint64_t>(const std::string& keeper_id)> get_value);

/// The latest LogState of each keeper of one log, and the rule for which of them are eligible for a quorum.
class QuorumView {
 public:
  explicit QuorumView(proto::Configuration configuration) : configuration_(std::move(configuration)) {}

  /// Records `state`, and adopts its configuration if that is newer.
  void update_state(const proto::LogState& state);
  /// Forgets a keeper's state, as when its connection closes.
  void clear_state(const std::string& keeper_id);
  /// Returns whether `configuration` was newer and has been adopted.
  bool update_configuration(const proto::Configuration& configuration);

  /// Returns the keeper's latest state, or null.
  [[nodiscard]] const proto::LogState* find_state(const std::string& keeper_id) const;
  /// Returns the keeper's latest state if it is eligible: ACTIVE, in the current generation, and not from
  /// an incarnation that the latest state of another keeper of that generation supersedes. Otherwise null.
  [[nodiscard]] const proto::LogState* find_eligible_state(const std::string& keeper_id) const;
  /// Returns whether the eligible keepers whose state satisfies `predicate` form a quorum.
  [[nodiscard]] bool has_quorum(absl::FunctionRef<bool(const proto::LogState&)> predicate) const;
  /// As the free functions, but no quorum has a keeper together with one that its latest state excludes.
  /// Whoever relies on a quorum to remember something uses these, or has_quorum.
  [[nodiscard]] bool has_permitted_quorum(
      absl::FunctionRef<bool(const std::string& keeper_id)> predicate) const;
  [[nodiscard]] bool has_permitted_majority(
      const google::protobuf::RepeatedPtrField<proto::NodeAddress>& members,
      absl::FunctionRef<bool(const std::string& keeper_id)> predicate) const;
  [[nodiscard]] std::optional<uint64_t> get_permitted_quorum_value(
      absl::FunctionRef<std::optional<uint64_t>(const std::string& keeper_id)> get_value) const;

  [[nodiscard]] const proto::Configuration& get_configuration() const { return configuration_; }
  [[nodiscard]] const absl::btree_map<std::string, proto::LogState>& get_states() const { return states_; }

 private:
  /// Derives superseded_keeper_ids_ and excluded_pairs_.
  void analyze_states();

  proto::Configuration configuration_;
  absl::btree_map<std::string, proto::LogState> states_;
  /// Derived from states_, and from no earlier state: keepers report an incarnation before it is
  /// durable, so after a power loss a lower one can follow it. Safety needs only the states of one quorum.
  absl::btree_set<std::string> superseded_keeper_ids_;
  /// Each voter with a state, and a voter with a state that it excludes.
  std::vector<std::pair<std::string, std::string>> excluded_pairs_;
};

/// Returns the most advanced description of the writer of the highest term, or null.
const proto::Writer* find_latest_writer(const QuorumView& view);

/// Returns an error message that names each keeper that is ineligible, and why.
std::string describe_missing_quorum(const QuorumView& view);

}  // namespace baton::consensus
