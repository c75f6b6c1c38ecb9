#include "consensus/recovery.h"

#include <algorithm>
#include <utility>

#include "consensus/quorum.h"

namespace baton::consensus {

bool is_marker_behind(const proto::DiskMarker& marker, const proto::DiskMarker& other) {
  return std::pair(marker.incarnation(), marker.sequence()) <
         std::pair(other.incarnation(), other.sequence());
}

bool contains_marker(const DiskLineage& lineage, const proto::DiskMarker& marker) {
  return std::ranges::any_of(lineage, [&](const proto::DiskMarker& last_marker) {
    return last_marker.incarnation() == marker.incarnation() && last_marker.sequence() >= marker.sequence();
  });
}

bool lacks_marker(const DiskLineage& lineage, const proto::DiskMarker& marker) {
  return marker.incarnation() >= lineage[0].incarnation() && !contains_marker(lineage, marker);
}

uint64_t get_claim(const proto::LogMetadata& metadata, const std::string& keeper_id) {
  const auto entry = metadata.claims().find(keeper_id);
  return entry == metadata.claims().end() ? 0 : entry->second;
}

LogPosition get_log_position(const proto::PeerLogState& state) {
  return get_log_position(state.metadata().history(), Lsn(state.flush_lsn()));
}

Verdict RecoveryAnswers::check_majorities(bool is_intact, ExclusionCheck is_open) const {
  Verdict verdict = check_member_set(configuration_.members(), is_intact, is_open);
  verdict.merge_verdict(check_member_set(configuration_.new_members(), is_intact, is_open));
  return verdict;
}

RecoveryTarget RecoveryAnswers::get_target() const {
  RecoveryTarget target;
  for (const auto& [peer_id, peer] : peers_) {
    if (find_answer(peer_id) == nullptr) continue;
    target.term = std::max(target.term, Term(peer.metadata().term()));
    // A damaged peer may be unable to supply its WAL, and no rule relies on it.
    if (peer.is_intact()) target.position = std::max(target.position, get_log_position(peer));
  }
  return target;
}

bool RecoveryAnswers::has_witness_quorum(bool counts_stale_peers) const {
  return has_quorum(configuration_, [&](const std::string& voter_id) {
    const proto::PeerLogState* answer = find_answer(voter_id);
    return voter_id == keeper_id_ ||
           (answer != nullptr && (counts_stale_peers || !answer->metadata().is_stale()));
  });
}

bool RecoveryAnswers::have_all_voters_answered() const {
  return std::ranges::all_of(list_keepers(configuration_), [&](const proto::NodeAddress& keeper) {
    return keeper.id() == keeper_id_ || !is_voter(configuration_, keeper.id()) ||
           find_answer(keeper.id()) != nullptr;
  });
}

const proto::PeerLogState* RecoveryAnswers::find_answer(const std::string& peer_id) const {
  const auto peer = peers_.find(peer_id);
  const bool is_current = peer != peers_.end() && is_voter(configuration_, peer_id) &&
                          !peer->second.metadata().is_removed() &&
                          peer->second.metadata().configuration().generation() == configuration_.generation();
  return is_current ? &peer->second : nullptr;
}

Verdict RecoveryAnswers::check_member_set(const Members& members, bool is_intact,
                                          ExclusionCheck is_open) const {
  // The members of the majorities that have no active member and are not closed.
  int unproven_count = 0;
  bool needs_active_peers = false;
  AwaitedNodes unproven_peer_ids;
  AwaitedNodes missing_peer_ids;
  for (const proto::NodeAddress& member : members) {
    const proto::PeerLogState* answer = find_answer(member.id());
    if (member.id() == keeper_id_) {
      ++unproven_count;
      needs_active_peers = !is_intact;
    } else if ((answer == nullptr || !answer->is_active()) &&
               !is_pair_closed(members, member.id(), is_open)) {
      ++unproven_count;
      unproven_peer_ids.insert(member.id());
      if (answer == nullptr || !answer->is_intact()) missing_peer_ids.insert(member.id());
    }
  }
  const AwaitedNodes& awaited_ids = needs_active_peers ? unproven_peer_ids : missing_peer_ids;
  if (unproven_count <= members.size() / 2) return Verdict::make_current();
  if (!awaited_ids.empty()) return Verdict::make_unknown(awaited_ids);
  return needs_active_peers ? Verdict::make_behind() : Verdict::make_current();
}

bool RecoveryAnswers::is_pair_closed(const Members& members, const std::string& peer_id,
                                     ExclusionCheck is_open) const {
  const auto closes_pair = [&](const proto::Certificate& certificate) {
    const proto::Exclusion& exclusion = certificate.exclusion();
    return std::minmax(exclusion.owner_id(), exclusion.excluded_id()) == std::minmax(keeper_id_, peer_id) &&
           is_open(exclusion);
  };
  return members.size() == 3 && std::ranges::any_of(members, [&](const proto::NodeAddress& member) {
           const proto::PeerLogState* answer = find_answer(member.id());
           return answer != nullptr && std::ranges::any_of(answer->certificates(), closes_pair);
         });
}

}  // namespace baton::consensus
