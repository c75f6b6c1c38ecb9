#include "keeper/recovery/peer_witnesses.h"

#include <algorithm>

#include "consensus/quorum.h"

namespace baton::keeper {

void PeerWitnesses::start(bool has_last_batch) {
  proto::KeeperState& state = store_.get_state();
  if (!has_last_batch && !state.witness_peer_ids().empty()) state.set_has_unchecked_witness_peers(true);
}

void PeerWitnesses::record_check(const std::string& peer_id, const proto::DiskMarker& known_marker) {
  checked_peer_ids_.insert(peer_id);
  // A witness without any marker has lost its own disk.
  if (known_marker.incarnation() != 0 &&
      std::ranges::count(store_.get_state().witness_peer_ids(), peer_id) > 0)
    finish_check();
}

void PeerWitnesses::update_journal(bool is_etcd_late) {
  if (!is_etcd_late) marker_times_.clear();
  // A keeper that reaches nobody keeps its last witnesses: the others may just have lost power before it.
  if (is_etcd_late && marker_times_.empty()) return;
  TimePoint latest_time;
  for (const auto& [peer_id, time] : marker_times_) latest_time = std::max(latest_time, time);
  std::vector<std::string> peer_ids;
  for (const auto& [peer_id, time] : marker_times_) {
    if (time + options_.get_marker_timeout() >= latest_time) peer_ids.push_back(peer_id);
  }

  proto::KeeperState& state = store_.get_state();
  if (std::ranges::equal(peer_ids, state.witness_peer_ids())) return;
  if (state.has_unchecked_witness_peers()) {
    // The journal has one list, and that still belongs to an earlier process.
    if (peer_ids.empty() || state.needs_peer_recovery()) return;
    state.set_needs_peer_recovery(true);
  } else {
    state.mutable_witness_peer_ids()->Assign(peer_ids.begin(), peer_ids.end());
  }
  store_.save_state();
}

void PeerWitnesses::finish_check() {
  if (!store_.get_state().has_unchecked_witness_peers()) return;
  store_.get_state().set_has_unchecked_witness_peers(false);
  store_.save_state();
}

bool PeerWitnesses::has_enough_checks(const proto::Configuration& configuration) const {
  // An incarnation that etcd never recorded was recorded by a quorum without this keeper, or by all voters.
  return !store_.get_state().has_unchecked_witness_peers() &&
         consensus::has_quorum(configuration,
                               [this](const std::string& keeper_id) { return is_checked(keeper_id); });
}

}  // namespace baton::keeper
