#pragma once

#include <absl/container/btree_map.h>

#include "keeper/store/log.h"

namespace baton::keeper {

/// Keeps wrong WAL out of the indexes while replay continues after unreadable records. One of those may have
/// been a checkpoint that truncated a log and installed another history. A log is therefore uncertain from
/// the damage until its next checkpoint, or until a batch's digest shows that no checkpoint is missing.
class DamageTracker {
 public:
  /// Call it for every log, at each damaged position.
  void handle_damage(Log& log);
  /// Call these two before the record is applied.
  void handle_wal(const Record& record);
  void handle_checkpoint(Log& log, const proto::LogCheckpoint& checkpoint);
  /// The replayed state matches a digest.
  void confirm_logs() { uncertain_logs_.clear(); }
  /// At the end of the journal, cuts each log that is still uncertain back to the WAL of its known history.
  void truncate_uncertain_logs();

 private:
  struct UncertainLog {
    Log* log = nullptr;
    /// The commit position at the first damage. WAL below it is the same in every later history.
    Lsn commit_lsn;
    /// The indexed WAL below this position belongs to the history of the last checkpoint read.
    Lsn known_lsn;
    /// The first WAL after the last damage. From here on it agrees with the next checkpoint.
    Lsn resume_lsn;
  };

  absl::btree_map<TimelineId, UncertainLog> uncertain_logs_;
};

}  // namespace baton::keeper
