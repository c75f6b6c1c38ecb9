#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "keeper/store/log.h"

namespace baton::keeper {

/// The positions that page servers and replicas have reported, in memory only.
class ReaderTracker {
 public:
  void record_progress(const proto::ReaderProgress& progress, TimePoint now);

  /// Returns the pressure without quota_usage.
  proto::LogPressure get_pressure(const Log& log, TimePoint now);
  /// Returns 0 without a live replica.
  [[nodiscard]] Lsn get_oldest_replica_lsn(TimelineId timeline, TimePoint now,
                                           bool includes_restart_lsn = true) const;
  /// Returns the lowest position at which a reader would restart, or kMaxLsn.
  [[nodiscard]] Lsn get_restart_lsn(TimelineId timeline) const;

  /// Forgets the readers that have been gone for long, and returns their timelines.
  std::vector<TimelineId> expire_readers(TimePoint now);

 private:
  struct Reader {
    proto::ReaderProgress progress;
    TimePoint report_time;
    /// A page server that has everything does not report, so this can be later than report_time.
    TimePoint live_time;
  };

  absl::btree_map<TimelineId, std::vector<Reader>> readers_;
};

}  // namespace baton::keeper
