#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "keeper/serving/reader_tracker.h"
#include "keeper/store/wal_reader.h"

namespace baton::keeper {

/// Bounds the journal. It trims each log behind its upload and its readers, and releases segments, oldest
/// first, after it has rewritten what is still needed of them: checkpoints always, and WAL when the
/// journal is mostly garbage. A **compaction** rewrites every segment once, because the padding of term
/// starts would otherwise use up the space that is left for them. The class also computes the quota usage
/// that slows writers down.
class SpaceManager {
 public:
  SpaceManager(const Options& options, Environment& environment, LogStore& store, WalReader& reader,
               ReaderTracker& readers);

  /// The log's commit or upload position, or one of its readers, has advanced.
  void add_changed_log(Log& log) { changed_logs_.emplace(log.timeline, &log); }
  /// Queues the positions of the changed logs in the journal.
  void save_progress();
  [[nodiscard]] uint64_t get_quota_limit_bytes(const Log& log) const;
  /// Returns LogPressure.quota_usage.
  [[nodiscard]] float get_quota_usage(const Log& log) const;
  void tick();

 private:
  struct Relocation {
    Log* log = nullptr;
    LsnRange range;
  };

  [[nodiscard]] bool has_disk_pressure() const;
  void trim_log(Log& log, bool has_pressure);
  void release_segments();
  /// Returns whether the segment has no needed checkpoint or keeper state left.
  bool rewrite_metadata(uint64_t segment_id);
  /// Returns the bytes of the journal that hold neither needed WAL nor a checkpoint.
  [[nodiscard]] uint64_t get_garbage_bytes() const;
  void update_compaction();
  /// Whether the compaction includes the first segment, and has the space to finish it.
  [[nodiscard]] bool can_compact(uint64_t live_bytes) const;
  [[nodiscard]] bool should_relocate(uint64_t live_bytes) const;
  void plan_relocations(uint64_t segment_id);
  void relocate_next_range();
  /// Returns false if the journal lacks the space for a part of `wal`.
  bool copy_wal(Log& log, Lsn start_lsn, std::string_view wal);
  /// Suspends release_segments until what has been queued is durable.
  void wait_for_journal();
  [[nodiscard]] uint64_t get_closed_bytes() const;

  const Options& options_;
  Environment& environment_;
  LogStore& store_;
  WalReader& reader_;
  ReaderTracker& readers_;
  absl::btree_map<TimelineId, Log*> changed_logs_;
  /// Logs whose index is trimmed beyond the position in the journal.
  absl::btree_map<TimelineId, Log*> unsaved_logs_;
  TimePoint next_progress_time_;
  TimePoint next_expiry_time_;
  /// When each segment that is neither released nor current was first seen closed.
  std::deque<TimePoint> close_times_;
  std::deque<Relocation> relocations_;
  /// The last segment of the running compaction.
  std::optional<uint64_t> compaction_segment_id_;
  /// What the last compaction has left, and another would not remove.
  uint64_t residual_garbage_bytes_ = 0;
  bool may_use_reserve_ = false;
  bool is_waiting_ = false;
};

}  // namespace baton::keeper
