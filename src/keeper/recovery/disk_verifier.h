#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "consensus/recovery.h"
#include "keeper/recovery/exclusions.h"

namespace baton::keeper {

/// Compares the disk with the markers of its witnesses after a start, and publishes the keeper's record in
/// etcd. A marker can show that the disk is stale. Only the local witness, a confirmed clean shutdown or an
/// operator can show that it is continuous, which means that it has all that its last process synced.
///
/// The steps run in order, each retried until it succeeds: read the witness's marker; make the verdict
/// durable; write a new marker; join the logs that the catalog lists; then publish markers periodically.
class DiskVerifier {
 public:
  struct Handlers {
    /// The log's proof or staleness has changed.
    std::function<void(Log&)> handle_status_change;
    std::function<void(const proto::TenantRecord&)> handle_tenant;
    /// A result of this class has changed, so that inactive logs may be proven now.
    std::function<void()> handle_evidence;
  };

  DiskVerifier(const Options& options, Environment& environment, LogStore& store, Exclusions& exclusions,
               Handlers handlers);

  /// Compares the disk with the local witness, and starts the first step.
  Status start();
  /// Compares the disk with the latest marker that a peer got from an earlier incarnation.
  void check_peer_marker(const proto::DiskMarker& marker);
  /// Returns the marker to publish, or nullopt until the new incarnation is durable.
  [[nodiscard]] std::optional<proto::DiskMarker> get_marker() const;
  void tick();
  /// Starts the request to etcd that is due, if any.
  void run_next_step();
  /// Writes a batch, and gives etcd its marker without waiting for `marker_interval`.
  void publish_later_marker();
  /// Publishes a clean shutdown. The journal has stopped.
  void publish_shutdown(std::function<void()> finish);
  /// Queues an operator's statement that the disk is continuous. Fails until etcd's marker has been checked.
  Status confirm_disk();
  /// Returns the incarnation whose clean shutdown etcd shows, or 0. That proves the disk continuous only once
  /// a peer confirms that etcd was not restored together with it.
  [[nodiscard]] uint64_t get_unconfirmed_shutdown() const { return shutdown_incarnation_; }
  void confirm_shutdown();
  /// Returns whether etcd has no marker of another disk of this keeper. Otherwise starts to remove them.
  bool try_forget_other_disks();

  /// Whether the disk has been continuous since `log` was last proven.
  [[nodiscard]] bool is_continuous(const Log& log) const {
    return log.acceptor.get_metadata().proven_incarnation() >= store_.get_state().continuity_incarnation();
  }
  /// Whether etcd has lost this keeper's record since `log` was last proven.
  [[nodiscard]] bool has_etcd_lost_markers(const Log& log) const {
    return log.acceptor.get_metadata().proven_incarnation() < store_.get_state().first_etcd_incarnation();
  }
  /// Returns the proven_incarnation of a log whose creation this keeper has missed. An older copy of the disk
  /// may just lack the log, unless the catalog did not list it while the disk was already continuous.
  [[nodiscard]] uint64_t get_founding_incarnation() const;
  /// Whether the local witness has shown that the journal is the one that the previous process left.
  [[nodiscard]] bool has_local_continuity() const { return has_local_continuity_; }
  /// Whether confirm_disk has succeeded in this process.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  /// Whether etcd has a marker of this process.
  [[nodiscard]] bool has_published_marker() const { return published_marker_.incarnation() != 0; }
  [[nodiscard]] bool has_listed_tenants() const { return step_ == Step::kPublishMarkers && has_all_logs(); }
  /// Whether a log that the journal lacks is one that this keeper never voted in.
  [[nodiscard]] bool has_all_logs() const {
    return has_published_marker() && store_.get_state().has_all_logs();
  }
  /// Whether has_all_logs is about to become true, unless the witness is down or contradicts the disk.
  [[nodiscard]] bool is_verdict_imminent() const;
  /// Whether the witness may still answer within `etcd_wait_timeout`. Only a copy waits for a retry.
  [[nodiscard]] bool is_verdict_pending() const;

 private:
  enum class Step { kReadMarker, kWriteFirstMarker, kListTenants, kPublishMarkers, kStopped };

  void read_marker();
  void apply_record(const proto::WitnessRecord& record);
  /// `marker` is null if `record` has none of this disk.
  void check_etcd_marker(const proto::WitnessRecord& record, const proto::DiskMarker* marker);
  void write_marker();
  [[nodiscard]] proto::WitnessRecord make_record(const proto::DiskMarker& marker) const;
  void list_tenants();
  /// Returns `status.ok()`, and schedules a retry if it is false.
  bool finish_request(const Status& status);
  void mark_disk_stale(const proto::DiskMarker& evidence);
  [[nodiscard]] bool is_of_this_disk(const proto::DiskMarker& marker) const;
  /// Writes an empty batch when the journal is idle, so that every copy of it falls behind the markers.
  void advance_idle_journal(TimePoint now);

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  Exclusions& exclusions_;
  Handlers handlers_;
  Step step_ = Step::kReadMarker;
  bool is_request_running_ = false;
  TimePoint start_time_;
  TimePoint retry_time_;
  TimePoint next_marker_time_;
  uint64_t first_incarnation_ = 0;
  uint64_t shutdown_incarnation_ = 0;
  std::string storage_identity_;

  proto::DiskMarker published_marker_;
  /// The markers of the keeper's other disks that the record should keep, and whether etcd may have any.
  std::vector<proto::DiskMarker> other_disk_markers_;
  bool has_other_disks_in_etcd_ = false;
  /// The journal's durable sequence number since `idle_start_time_`.
  uint64_t idle_sequence_ = 0;
  TimePoint idle_start_time_;
  bool has_local_continuity_ = false;
  bool is_verdict_known_ = false;
  bool is_confirmed_ = false;
  bool has_reported_failure_ = false;
};

}  // namespace baton::keeper
