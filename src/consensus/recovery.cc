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
  return marker.incarnation() < lineage[0].incarnation() ||
         std::ranges::any_of(
             lineage,
             [&](const proto::DiskMarker& last_marker) {
               return last_marker.incarnation() == marker.incarnation() &&
                      last_marker.sequence() >= marker.sequence();
             });
}

DiskVerdict classify_disk(const DiskLineage& lineage,
                          const std::optional<proto::DiskMarker>& witness_marker) {
  if (!witness_marker) return DiskVerdict::kUnknown;
  if (!contains_marker(lineage, *witness_marker)) return DiskVerdict::kStale;
  const bool is_equal = !is_marker_behind(*witness_marker, *lineage.rbegin());
  return is_equal && witness_marker->is_clean_shutdown() ? DiskVerdict::kVerified : DiskVerdict::kUnverified;
}

LogPosition get_log_position(const proto::PeerLogState& state) {
  return get_log_position(state.metadata().history(), Lsn(state.flush_lsn()));
}

std::optional<RecoveryTarget> find_recovery_target(const std::string& keeper_id,
                                                   const proto::LogMetadata& metadata,
                                                   const PeerStates& peers) {
  const proto::Configuration& configuration = metadata.configuration();
  const auto find_answer = [&](const std::string& peer_id) -> const proto::PeerLogState* {
    const auto peer = peers.find(peer_id);
    const bool is_current =
        peer != peers.end() && !peer->second.metadata().is_removed() &&
        peer->second.metadata().configuration().generation() == configuration.generation();
    return is_current ? &peer->second : nullptr;
  };

  RecoveryTarget target;
  bool have_all_answered = true;
  for (const proto::NodeAddress& keeper : list_keepers(configuration)) {
    if (keeper.id() == keeper_id || !is_voter(configuration, keeper.id())) continue;
    if (const proto::PeerLogState* answer = find_answer(keeper.id())) {
      target.term = std::max(target.term, Term(answer->metadata().term()));
      target.position = std::max(target.position, get_log_position(*answer));
    } else {
      have_all_answered = false;
    }
  }

  const auto is_active_peer = [&](const std::string& peer_id) {
    return find_answer(peer_id) != nullptr && find_answer(peer_id)->is_active();
  };
  const auto has_intact_disk = [&](const std::string& voter_id) {
    return !(voter_id == keeper_id ? metadata : find_answer(voter_id)->metadata()).is_stale();
  };
  if (has_quorum(configuration, is_active_peer)) return target;
  if (have_all_answered && has_quorum(configuration, has_intact_disk)) return target;
  return std::nullopt;
}

}  // namespace baton::consensus
