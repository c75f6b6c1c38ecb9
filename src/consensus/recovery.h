#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "common/verdict.h"
#include "consensus/term_history.h"
#include "protocol/keeper_peer.pb.h"

/// The rules by which a restarted keeper proves that it has forgotten no vote and no acknowledged WAL.
namespace baton::consensus {

[[nodiscard]] bool is_marker_behind(const proto::DiskMarker& marker, const proto::DiskMarker& other);

/// The last marker of each recent incarnation that wrote to a disk, oldest first. Not empty.
using DiskLineage = google::protobuf::RepeatedPtrField<proto::DiskMarker>;

/// Returns whether the disk has the point that an earlier incarnation published as `marker`. Comparing
/// with the latest marker alone would not do: a restart writes a later one to a rolled-back disk.
[[nodiscard]] bool contains_marker(const DiskLineage& lineage, const proto::DiskMarker& marker);

/// Returns whether `marker` proves the disk stale. One that precedes the whole lineage proves nothing.
[[nodiscard]] bool lacks_marker(const DiskLineage& lineage, const proto::DiskMarker& marker);

/// Returns the keeper's entry of LogMetadata.claims, or 0.
[[nodiscard]] uint64_t get_claim(const proto::LogMetadata& metadata, const std::string& keeper_id);

/// A recovering keeper is eligible again once it has promised `term` and its log has reached `position`.
struct RecoveryTarget {
  Term term;
  LogPosition position;
};

/// By keeper identifier.
using PeerStates = absl::btree_map<std::string, proto::PeerLogState>;

[[nodiscard]] LogPosition get_log_position(const proto::PeerLogState& state);

/// Decides what the answers of a log's peers prove to a restarted keeper. Each answer was sent after that
/// peer had stored the keeper's current incarnation, and is not from a superseded incarnation of the peer.
/// The arguments of the constructor must outlive the object.
class RecoveryAnswers {
 public:
  /// Returns whether etcd has listed the exclusion at some time since the keeper's incarnation began.
  using ExclusionCheck = absl::FunctionRef<bool(const proto::Exclusion&)>;

  RecoveryAnswers(const std::string& keeper_id, const proto::Configuration& configuration,
                  const PeerStates& peers)
      : keeper_id_(keeper_id), configuration_(configuration), peers_(peers) {}

  /// Recovery by pairs. Returns kCurrent if the keeper's own log and get_target together cover all that any
  /// majority with this keeper has acknowledged, provided that at most one disk of that majority is an
  /// undetected older copy. Each such majority needs one of these:
  /// - an active member has answered;
  /// - all members have answered, and all are intact;
  /// - it is a pair that an exclusion has closed, and the third member has answered with the certificate.
  /// `is_intact` is as in PeerLogState.
  Verdict check_majorities(bool is_intact, ExclusionCheck is_open) const;
  [[nodiscard]] RecoveryTarget get_target() const;

  /// Whether the keeper forms a quorum with peers that are not stale, one of which would know a later claim.
  /// An operator's confirmation of the disk lets stale peers count.
  [[nodiscard]] bool has_witness_quorum(bool counts_stale_peers = false) const;
  [[nodiscard]] bool have_all_voters_answered() const;

 private:
  using Members = google::protobuf::RepeatedPtrField<proto::NodeAddress>;

  /// Returns null unless the peer is a voter and has answered in the keeper's generation.
  [[nodiscard]] const proto::PeerLogState* find_answer(const std::string& peer_id) const;
  Verdict check_member_set(const Members& members, bool is_intact, ExclusionCheck is_open) const;
  [[nodiscard]] bool is_pair_closed(const Members& members, const std::string& peer_id,
                                    ExclusionCheck is_open) const;

  const std::string& keeper_id_;
  const proto::Configuration& configuration_;
  const PeerStates& peers_;
};

}  // namespace baton::consensus
