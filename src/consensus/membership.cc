#include "consensus/membership.h"

#include <algorithm>

namespace baton::consensus {
namespace {

proto::Configuration make_successor(const proto::Configuration& current, const KeeperList& members) {
  proto::Configuration next;
  next.set_generation(current.generation() + 1);
  *next.mutable_members() = members;
  return next;
}

proto::Configuration make_joint_configuration(const proto::Configuration& current, const KeeperList& target) {
  proto::Configuration joint = make_successor(current, current.members());
  *joint.mutable_new_members() = target;
  return joint;
}

LogPosition get_position(const proto::LogState& state) {
  return {Term(state.last_log_term()), Lsn(state.flush_lsn())};
}

/// flush_lsn also covers committed WAL that the keeper has skipped, of which it is no copy.
bool has_gap_below(const proto::LogState& state, Lsn lsn) {
  return state.gap_lsn() != 0 && Lsn(state.gap_lsn()) < lsn;
}

}  // namespace

bool is_stable(const proto::Configuration& configuration) {
  return configuration.learners().empty() && configuration.new_members().empty();
}

proto::Configuration begin_membership_change(const proto::Configuration& current, const KeeperList& target) {
  BATON_CHECK(is_stable(current) && !target.empty(), "generation={}", current.generation());
  proto::Configuration next = make_successor(current, current.members());
  for (const proto::NodeAddress& keeper : target) {
    if (!is_voter(current, keeper.id())) *next.add_learners() = keeper;
  }
  if (!next.learners().empty()) return next;
  // The same members at other addresses have the same quorums.
  return target.size() == current.members_size() ? make_successor(current, target)
                                                 : make_joint_configuration(current, target);
}

proto::Configuration abort_membership_change(const proto::Configuration& current) {
  return make_successor(current, current.members());
}

MembershipStep::MembershipStep(TimelineId timeline, const proto::Configuration& stored, KeeperList target)
    : timeline_(timeline), stored_(stored), target_(std::move(target)), view_(stored) {}

proto::SetConfigurationRequest MembershipStep::make_request() const {
  proto::SetConfigurationRequest request;
  request.set_timeline(timeline_.value);
  *request.mutable_configuration() = stored_;
  if (sync_point_) request.set_minimum_term(sync_point_->term.value);
  return request;
}

void MembershipStep::handle_reply(const proto::LogState& state) {
  view_.update_state(state);
  if (stored_.new_members().empty() || is_outdated()) return;
  // Every sync point suffices by itself. The lowest one does not advance with new commits.
  if (const auto point = find_sync_point(); point && (!sync_point_ || *point < *sync_point_))
    sync_point_ = point;
}

std::optional<proto::Configuration> MembershipStep::get_next_configuration() const {
  if (is_stable(stored_) || !is_installed()) return std::nullopt;
  if (stored_.new_members().empty()) {
    return have_learners_caught_up() ? std::optional(make_joint_configuration(stored_, target_))
                                     : std::nullopt;
  }
  return have_new_members_caught_up() ? std::optional(make_successor(stored_, stored_.new_members()))
                                      : std::nullopt;
}

bool MembershipStep::is_installed() const {
  return !is_outdated() && view_.has_quorum([](const proto::LogState&) { return true; });
}

bool MembershipStep::is_outdated() const {
  return view_.get_configuration().generation() != stored_.generation();
}

std::optional<MembershipStep::SyncPoint> MembershipStep::find_sync_point() const {
  std::vector<std::pair<SyncPoint, std::string>> points;
  for (const proto::NodeAddress& member : stored_.members()) {
    if (const proto::LogState* state = view_.find_eligible_state(member.id()))
      points.emplace_back(SyncPoint{Term(state->term()), get_position(*state)}, member.id());
  }
  // Any old majority intersects every old quorum. The lowest avoids fencing the writer because of one
  // keeper that is left in a higher term.
  std::ranges::sort(points);
  absl::btree_set<std::string> keeper_ids;
  LogPosition position;
  for (const auto& [point, keeper_id] : points) {
    keeper_ids.insert(keeper_id);
    position = std::max(position, point.position);
    if (view_.has_permitted_majority(stored_.members(),
                                     [&](const std::string& id) { return keeper_ids.contains(id); }))
      return SyncPoint{point.term, position};
  }
  return std::nullopt;
}

bool MembershipStep::have_learners_caught_up() const {
  uint64_t commit_lsn = 0;
  for (const auto& [keeper_id, state] : view_.get_states())
    commit_lsn = std::max(commit_lsn, state.commit_lsn());
  return std::ranges::all_of(stored_.learners(), [&](const proto::NodeAddress& learner) {
    const proto::LogState* state = view_.find_eligible_state(learner.id());
    return state != nullptr && state->flush_lsn() + kMaxLearnerLagBytes >= commit_lsn;
  });
}

bool MembershipStep::have_new_members_caught_up() const {
  return sync_point_ &&
         view_.has_permitted_majority(stored_.new_members(), [&](const std::string& keeper_id) {
           const proto::LogState* state = view_.find_eligible_state(keeper_id);
           return state != nullptr && Term(state->term()) >= sync_point_->term &&
                  get_position(*state) >= sync_point_->position &&
                  !has_gap_below(*state, sync_point_->position.flush_lsn);
         });
}

}  // namespace baton::consensus
