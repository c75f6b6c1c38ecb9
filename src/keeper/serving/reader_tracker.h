#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "keeper/store/log.h"

namespace baton::keeper {

/// The positions that page servers and replicas have reported, in memory only.
class ReaderTracker {
 public:
  explicit ReaderTracker(TimePoint start_time) : start_time_(start_time) {}

  void record_progress(const proto::ReaderProgress& progress, TimePoint now);

  /// Returns the pressure without quota_usage.
  proto::LogPressure get_pressure(const Log& log, TimePoint now);
  /// Returns 0 without a live replica.
  [[nodiscard]] Lsn get_oldest_replica_lsn(TimelineId timeline, TimePoint now) const;
  /// Returns the lowest position at which a reader would restart, or kMaxLsn. It is 0 while a reader may not
  /// have reported since the keeper's start, for as long as an earlier report would have counted.
  [[nodiscard]] Lsn get_restart_lsn(const Log& log, TimePoint now) const;

  /// Forgets the readers that have been gone for long, and returns their timelines.
  std::vector<TimelineId> expire_readers(TimePoint now);

 private:
  struct Reader {
    proto::ReaderProgress progress;
    TimePoint report_time;
    /// A page server that has everything does not report, so this can be later than report_time.
    TimePoint live_time;
    /// When applied_lsn last changed.
    TimePoint advance_time;
  };

  /// Returns the end of the uploaded layers by shard index, or 0 where no server reports it.
  static std::vector<uint64_t> list_uploaded_lsns(const std::vector<Reader>& readers);

  TimePoint start_time_;
  absl::btree_map<TimelineId, std::vector<Reader>> readers_;
};

}  // namespace baton::keeper
