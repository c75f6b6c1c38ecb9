#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <string>

#include "keeper/store/log_store.h"

namespace baton::keeper {

/// The peers as witnesses of this keeper's markers. While etcd stores none, the journal names the peers that
/// do, so that a copy of the journal from that period is checked against one of them.
class PeerWitnesses {
 public:
  PeerWitnesses(const Options& options, LogStore& store) : options_(options), store_(store) {}

  /// `has_last_batch` says that the disk has everything that the previous process synced. The caller saves
  /// the keeper state.
  void start(bool has_last_batch);
  /// The disk has been compared with `known_marker`, the peer's latest marker from an earlier process.
  void record_check(const std::string& peer_id, const proto::DiskMarker& known_marker);
  /// The peer has synced the marker that was current at `request_time`.
  void record_durable_marker(const std::string& peer_id, TimePoint request_time) {
    marker_times_[peer_id] = request_time;
  }
  /// Stores in the journal which peers a later start has to consult.
  void update_journal(bool is_etcd_late);
  /// Ends the need to consult the witness peers of the previous process.
  void finish_check();

  [[nodiscard]] bool is_checked(const std::string& keeper_id) const {
    return keeper_id == options_.keeper_id || checked_peer_ids_.contains(keeper_id);
  }
  /// Whether the peers consulted so far would have revealed each rollback that etcd cannot reveal.
  [[nodiscard]] bool has_enough_checks(const proto::Configuration& configuration) const;

 private:
  const Options& options_;
  LogStore& store_;
  absl::btree_set<std::string> checked_peer_ids_;
  absl::btree_map<std::string, TimePoint> marker_times_;
};

}  // namespace baton::keeper
