#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "consensus/recovery.h"
#include "keeper/recovery/peer_witnesses.h"

namespace baton::keeper {

/// Decides after a start whether the disk can be trusted without recovery from the peers, and publishes the
/// markers that the next start is checked against. README.md has the rules.
///
/// The steps run in order, each retried until it succeeds: read the witness's marker; make the verdict
/// durable; write a new marker; join the logs that the catalog lists; then publish markers periodically.
class DiskVerifier {
 public:
  struct Handlers {
    /// The log's proof or staleness has changed.
    std::function<void(Log&)> handle_status_change;
    std::function<void(const proto::TenantRecord&)> handle_tenant;
  };

  DiskVerifier(const Options& options, Environment& environment, LogStore& store, Handlers handlers);

  /// Compares the disk with the local witness, and starts the first step.
  Status start();
  /// Compares the disk with the latest marker that a peer got from an earlier incarnation.
  void check_peer_marker(const std::string& peer_id, const proto::DiskMarker& marker);
  /// Returns the marker to publish, or nullopt until the new incarnation is durable.
  [[nodiscard]] std::optional<proto::DiskMarker> get_marker() const;
  /// Whether etcd has lacked a marker for the marker timeout, so that the peers have to sync markers.
  [[nodiscard]] bool is_etcd_late() const { return is_etcd_late_; }
  [[nodiscard]] PeerWitnesses& get_peer_witnesses() { return peer_witnesses_; }
  /// Returns the verification of a log on a disk that etcd has confirmed.
  [[nodiscard]] Verification get_witness_verification(const Log& log) const;
  void tick();
  /// Publishes a clean shutdown, if the disk is proven. The journal has stopped.
  void publish_shutdown(std::function<void()> finish);

  /// Whether a log that the journal lacks is one that this keeper never voted in.
  [[nodiscard]] bool has_all_logs() const {
    return published_marker_.incarnation() != 0 && store_.get_state().has_all_logs();
  }
  /// Whether has_all_logs is about to become true, unless the witness is down or contradicts the disk.
  [[nodiscard]] bool is_verdict_imminent() const;
  /// Whether the witness may still answer within `unverified_timeout`. Only a copy waits for a retry.
  [[nodiscard]] bool is_verdict_pending() const;

 private:
  enum class Step { kReadMarker, kWriteFirstMarker, kListTenants, kPublishMarkers, kStopped };

  void run_next_step();
  void read_marker();
  void apply_verdict(const std::optional<proto::DiskMarker>& witness_marker);
  void write_marker();
  void list_tenants();
  /// Returns `status.ok()`, and schedules a retry if it is false.
  bool finish_request(const Status& status);
  void mark_disk_stale(const proto::DiskMarker& evidence);
  /// Reevaluates the logs that have `verification`, for a disk that etcd has confirmed.
  void confirm_logs(Verification verification);
  void track_etcd_lag(TimePoint now);
  /// Writes an empty batch when the journal is idle, so that every copy of it falls behind the markers.
  void advance_idle_journal(TimePoint now);
  void finish_recovery();
  [[nodiscard]] bool has_unproven_log() const;

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  Handlers handlers_;
  PeerWitnesses peer_witnesses_;
  Step step_ = Step::kReadMarker;
  bool is_request_running_ = false;
  TimePoint start_time_;
  TimePoint next_request_time_;
  TimePoint next_recovery_check_time_;
  std::string storage_identity_;

  proto::DiskMarker published_marker_;
  /// The marker at `awaited_time_`. It is replaced once etcd has it.
  proto::DiskMarker awaited_marker_;
  TimePoint awaited_time_;
  bool is_etcd_late_ = false;
  /// The journal's durable sequence number since `idle_start_time_`.
  uint64_t idle_sequence_ = 0;
  TimePoint idle_start_time_;
  /// Set if etcd's verdict lets the logs become active without recovery, from that time on.
  std::optional<TimePoint> trust_time_;
  bool is_verdict_known_ = false;

  bool is_recovery_finished_ = false;
  bool has_reported_failure_ = false;
};

}  // namespace baton::keeper
