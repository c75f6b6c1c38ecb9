#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <vector>

#include "common/background_rate.h"
#include "keeper/store/wal_reader.h"

namespace baton::keeper {

/// Uploads committed WAL to object storage, when enough has accumulated or it has become old. The keepers
/// of a log are ranked: the first uploads and tells the others, each of which takes over after a delay
/// proportional to its rank if uploaded_lsn stops advancing. Duplicate uploads are harmless.
class Uploader {
 public:
  struct Statistics {
    uint64_t uploaded_bytes = 0;
    uint64_t failure_count = 0;
  };
  static constexpr size_t kMaxConcurrentUploads = 8;

  /// `handle_progress` runs when a log's uploaded_lsn has grown.
  Uploader(const Options& options, Environment& environment, LogStore& store, WalReader& reader,
           const BackgroundRate& background_rate, std::function<void(Log&)> handle_progress);

  /// The log may have committed WAL that is not uploaded.
  void add_log(Log& log);
  /// A peer reported that everything below `lsn` is uploaded.
  void advance_uploaded_lsn(Log& log, Lsn lsn);
  void handle_upload_progress(Log& log, const proto::UploadProgress& progress);
  /// Uploads up to `lsn` without waiting for more WAL, then runs `handler`.
  void upload_until(Log& log, Lsn lsn, std::function<void(const Status&)> handler);
  /// Runs `action` once no upload of the removed `log` is running.
  void run_when_stopped(const Log& log, std::function<void()> action);
  void tick();

  [[nodiscard]] const Statistics& get_statistics() const { return statistics_; }
  /// Returns the error of the log's latest upload, unless a peer has uploaded since.
  [[nodiscard]] Status get_upload_error(TimelineId timeline) const;

 private:
  struct Waiter {
    Lsn lsn;
    TimePoint deadline;
    std::function<void(const Status&)> handler;
  };
  /// Exists while a log has something to upload.
  struct Backlog {
    Log* log = nullptr;
    /// The end of the uploads that have been started.
    Lsn next_lsn;
    /// When the backlog began or uploaded_lsn last advanced.
    TimePoint progress_time;
    /// When this keeper last started an upload.
    TimePoint start_time;
    TimePoint retry_time;
    /// When the last upload has been sent at its rate.
    TimePoint pacing_end_time;
    /// The log's readable_lsn at the last tick, and the moving average of its growth per second.
    Lsn sampled_lsn;
    uint64_t write_rate_bytes = 0;
    size_t running_count = 0;
    /// Ends of the finished uploads that are not yet contiguous with uploaded_lsn, by their starts.
    absl::btree_map<Lsn, Lsn> finished_ranges;
    std::vector<Waiter> waiters;
    std::vector<std::function<void()>> stop_actions;
    Status last_error;
  };

  Backlog& get_backlog(Log& log);
  [[nodiscard]] size_t get_rank(const Log& log, const std::string& keeper_id) const;
  [[nodiscard]] uint64_t get_upload_bytes(const Log& log) const;
  /// Whether the log has a gap that it lacks the space to copy. Its peers may have gaps too, so it uploads
  /// whatever it has without waiting for them.
  [[nodiscard]] bool has_unfillable_gap(const Log& log) const;
  [[nodiscard]] bool is_upload_due(const Backlog& backlog, TimePoint now) const;
  void start_due_uploads();
  bool start_upload(Backlog& backlog);
  void upload_buffer(Backlog& backlog, LsnRange range, std::string buffer, uint64_t rate_bytes);
  /// Returns 0, which is no limit, if a request waits for the upload.
  [[nodiscard]] uint64_t get_upload_rate(const Backlog& backlog) const;
  [[nodiscard]] Duration get_upload_age(const Backlog& backlog) const;
  std::string take_buffer();
  void finish_upload(Backlog& backlog, LsnRange range, const Status& status);
  void answer_waiters(Backlog& backlog);

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  WalReader& reader_;
  const BackgroundRate& background_rate_;
  std::function<void(Log&)> handle_progress_;
  /// Running uploads refer to their entries, so the container keeps addresses stable.
  std::map<TimelineId, Backlog> backlogs_;
  /// Logs take turns: the next search starts after this one.
  TimelineId last_started_timeline_;
  size_t running_count_ = 0;
  /// Of finished uploads. The page faults of a new buffer cost more than its upload.
  std::vector<std::string> unused_buffers_;
  TimePoint buffer_expiry_time_;
  TimePoint tick_time_;
  TimePoint next_warning_time_;
  Statistics statistics_;
};

}  // namespace baton::keeper
