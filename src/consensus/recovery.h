#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "consensus/term_history.h"
#include "protocol/keeper_peer.pb.h"

/// The rules by which a restarted keeper proves that it has forgotten no vote and no acknowledged WAL.
namespace baton::consensus {

enum class DiskVerdict {
  /// The witness has no marker, so only the peers can vouch for the disk.
  kUnknown,
  /// The keeper published a later marker than the disk has.
  kStale,
  /// The disk contains the witness's marker, but the keeper may have acknowledged more after it.
  kUnverified,
  /// The disk is as the keeper left it at a clean shutdown.
  kVerified,
};

[[nodiscard]] bool is_marker_behind(const proto::DiskMarker& marker, const proto::DiskMarker& other);

/// The last marker of each recent incarnation that wrote to a disk, oldest first. Not empty.
using DiskLineage = google::protobuf::RepeatedPtrField<proto::DiskMarker>;

/// Returns whether the disk has the point that an earlier incarnation published as `marker`. Comparing
/// with the latest marker alone would not do: a restart writes a later one to a rolled-back disk.
[[nodiscard]] bool contains_marker(const DiskLineage& lineage, const proto::DiskMarker& marker);

[[nodiscard]] DiskVerdict classify_disk(const DiskLineage& lineage,
                                        const std::optional<proto::DiskMarker>& witness_marker);

/// A recovering keeper is eligible again once it has promised `term` and its log has reached `position`.
struct RecoveryTarget {
  Term term;
  LogPosition position;
};

/// By keeper identifier.
using PeerStates = absl::btree_map<std::string, proto::PeerLogState>;

[[nodiscard]] LogPosition get_log_position(const proto::PeerLogState& state);

/// Returns the target of `keeper_id`, or nullopt until enough peers have answered. Each state in `peers`
/// was sent after that peer had stored the current incarnation of `keeper_id`, and is not from a
/// superseded incarnation of the peer. Enough peers are either
/// - a quorum of active keepers without this one, which intersects every quorum that this one was in; or
/// - all voters, if those that are not stale form a quorum, so that keepers can recover simultaneously.
[[nodiscard]] std::optional<RecoveryTarget> find_recovery_target(const std::string& keeper_id,
                                                                 const proto::LogMetadata& metadata,
                                                                 const PeerStates& peers);

}  // namespace baton::consensus
