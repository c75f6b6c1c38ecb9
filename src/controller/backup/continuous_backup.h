#pragma once

#include "backup/stream_ends.h"
#include "controller/backup/backup_run.h"

namespace baton::controller {

/// Keeps the second bucket current: page servers stream each active timeline's WAL, and a periodic copy of
/// its layers bounds the WAL that a restoration replays. Only the leading controller runs one.
class ContinuousBackup : public std::enable_shared_from_this<ContinuousBackup> {
 public:
  /// `copy_interval` is the time between two copies of a timeline that has new WAL.
  ContinuousBackup(Cluster& cluster, proto::BackupJob job, Duration copy_interval)
      : cluster_(cluster), job_(std::move(job)), copy_interval_(copy_interval) {}

  void start();
  /// The streams continue until they get another request.
  void stop() { is_stopped_ = true; }

  [[nodiscard]] uint64_t get_job_id() const { return job_.id(); }
  [[nodiscard]] proto::BackupReport make_report() const;
  void collect_metrics(metrics::Snapshot& snapshot) const;

 private:
  struct TimelineState {
    /// The highest that a page server has reported.
    proto::StreamPosition streamed;
    /// The latest position whose WAL the index or the stream ends account for.
    proto::StreamPosition recorded;
    bool is_copying = false;
    /// Of the latest complete copy.
    std::optional<TimePoint> copy_time;
    /// The index was updated after the run's first complete copy, which has checked each object.
    bool is_committed = false;
    TimePoint retry_time;
    Duration retry_delay{};
    Status error;
  };

  /// Repeats `step` until `stop`, and stores its result in `*error`.
  static Task<> repeat_step(std::shared_ptr<ContinuousBackup> self, Task<Status> (ContinuousBackup::*step)(),
                            Duration interval, Status* error);
  Task<Status> update_index();
  /// Lets the streams start without waiting for the copies, which repeat a failed verification.
  static Task<> verify_histories(std::shared_ptr<BackupRun> run);
  void start_due_copies();
  [[nodiscard]] bool is_copy_due(const proto::TenantRecord& record, const TimelineState& state) const;
  static Task<> copy_timeline(std::shared_ptr<ContinuousBackup> self, std::shared_ptr<BackupRun> run,
                              uint64_t timeline);
  Task<Status> assign_streams();
  Task<Status> store_stream_ends();
  Task<Status> record_progress();
  Task<Status> collect_garbage();
  /// Returns what a restoration would reach, which is nothing before the timeline's first committed copy.
  [[nodiscard]] proto::StreamPosition get_position(uint64_t timeline) const;

  /// As get_position, but without the batches whose deletion a verification would not notice yet.
  [[nodiscard]] proto::StreamPosition get_verifiable_position(uint64_t timeline) const;

  Cluster& cluster_;
  const proto::BackupJob job_;
  const Duration copy_interval_;
  const TimePoint start_time_ = Clock::now();
  std::atomic<bool> is_stopped_ = false;
  std::shared_ptr<BackupRun> run_;
  std::optional<std::pair<uint32_t, int64_t>> catalog_version_;
  /// When the index must next be written.
  TimePoint commit_time_ = TimePoint::max();
  std::map<uint64_t, TimelineState> states_;
  backup::StreamEnds stored_stream_ends_;
  /// The sum of all positions at the last record_progress.
  uint64_t recorded_lsn_sum_ = 0;
  int collection_count_ = 0;
  Status index_error_;
  Status stream_error_;
  Status stream_ends_error_;
  Status progress_error_;
  Status garbage_error_;
};

}  // namespace baton::controller
