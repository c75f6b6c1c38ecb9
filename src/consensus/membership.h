#pragma once

#include <optional>
#include <string>

#include "consensus/quorum.h"
#include "consensus/term_history.h"

/// Changes the keepers of a log through three configurations: with learners, joint, and final. Each
/// is stored by compare-and-swap on its predecessor's generation before any keeper is told of it, so a
/// generation names one configuration and any controller can continue from the stored one.
namespace baton::consensus {

using KeeperList = google::protobuf::RepeatedPtrField<proto::NodeAddress>;

/// Returns whether `configuration` has neither learners nor new members.
[[nodiscard]] bool is_stable(const proto::Configuration& configuration);

/// Returns the first configuration on the way from the stable `current` to the members `target`.
[[nodiscard]] proto::Configuration begin_membership_change(const proto::Configuration& current,
                                                           const KeeperList& target);

/// Returns the old members alone. That is safe from a joint configuration too, because each of its
/// commits and elections included a majority of them.
[[nodiscard]] proto::Configuration abort_membership_change(const proto::Configuration& current);

/// Decides when the successor of one stored configuration may be stored. Performs no I/O. The driver
/// repeatedly sends make_request() to each keeper of the configuration and reports the replies.
class MembershipStep {
 public:
  /// A learner further behind would delay the commits of the joint configuration.
  static constexpr uint64_t kMaxLearnerLagBytes = 8 << 20;

  MembershipStep(TimelineId timeline, const proto::Configuration& stored, KeeperList target);

  [[nodiscard]] proto::SetConfigurationRequest make_request() const;
  /// `state` is the reply to a SetConfigurationRequest, and therefore durable.
  void handle_reply(const proto::LogState& state);

  /// Returns the configuration to store next, once that is safe. Never for a stable one.
  [[nodiscard]] std::optional<proto::Configuration> get_next_configuration() const;
  /// Returns whether a quorum has adopted the stored configuration. Only then are the keepers that it
  /// dropped told to discard the log.
  [[nodiscard]] bool is_installed() const;
  /// Returns whether a keeper has reported a later generation than the stored one.
  [[nodiscard]] bool is_outdated() const;

 private:
  /// Bounds every election and every commit that happened without the new members.
  struct SyncPoint {
    Term term;
    LogPosition position;

    friend auto operator<=>(const SyncPoint&, const SyncPoint&) = default;
  };

  [[nodiscard]] std::optional<SyncPoint> find_sync_point() const;
  [[nodiscard]] bool have_learners_caught_up() const;
  [[nodiscard]] bool have_new_members_caught_up() const;

  TimelineId timeline_;
  proto::Configuration stored_;
  KeeperList target_;
  QuorumView view_;
  std::optional<SyncPoint> sync_point_;
};

}  // namespace baton::consensus
