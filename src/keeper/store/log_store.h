#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "keeper/journal/journal.h"
#include "keeper/store/damage_tracker.h"
#include "keeper/store/log.h"
#include "keeper/store/state_digest.h"
#include "keeper/store/wal_cache.h"

namespace baton::keeper {

/// The keeper's logs and their journal. Callers change a log's acceptor and then save it here. Durable
/// state changes in one way only, during replay and afterwards alike: by applying a synced record.
class LogStore {
 public:
  struct Handlers {
    /// A change of the log's metadata was accepted, or has become durable.
    std::function<void(Log&)> handle_metadata_change;
    /// WAL or metadata of the log has become durable.
    std::function<void(Log&)> handle_flush;
    /// readable_lsn has grown.
    std::function<void(Log&)> handle_commit;
    /// The keeper state's incarnation of that keeper has grown.
    std::function<void(const std::string& keeper_id)> handle_incarnation_change;
    /// The journal has prepared a further segment.
    std::function<void()> handle_new_segment;
  };

  LogStore(const Options& options, Environment& environment, Handlers handlers);

  /// Replays the journal, which blocks, and starts a new incarnation. Damaged WAL becomes a gap in its log.
  /// If damage may have hidden anything else, every log becomes stale.
  Status open();
  /// From now on, gives the local witness the marker of each batch before anything in it is confirmed.
  void start_local_markers();
  /// Queues a second copy of every checkpoint and of the keeper state, if the journal has space.
  void duplicate_metadata();

  /// Returns null for an unknown timeline.
  [[nodiscard]] Log* find_log(TimelineId timeline) const;
  /// Adds a log whose acceptor the caller initializes and saves.
  Log& get_or_add_log(TimelineId timeline);
  [[nodiscard]] const absl::btree_map<TimelineId, std::unique_ptr<Log>>& get_logs() const { return logs_; }

  /// Queues a checkpoint if the acceptor has changed. Call it before any further WAL is appended.
  void save_metadata(Log& log);
  void save_checkpoint(Log& log);
  /// Queues the commit, upload and trim positions if they have changed.
  void save_progress(Log& log);

  /// Makes the log diverged, unless `fork_lsn` is 0.
  void record_fork(Log& log, Lsn fork_lsn);

  enum class AppendResult { kAccepted, kGap, kNoSpace };
  /// Extends the log by the part of `wal` that it lacks. `wal` belongs to the installed history.
  AppendResult append_wal(Log& log, Lsn start_lsn, std::string_view wal);
  /// Stores WAL below the end of the log. The caller has checked Journal::has_space.
  void copy_wal(Log& log, Lsn start_lsn, std::string_view wal);
  /// Records a committed position of the installed history.
  void advance_commit_lsn(Log& log, Lsn lsn);

  [[nodiscard]] proto::KeeperState& get_state() { return state_; }
  [[nodiscard]] const proto::KeeperState& get_state() const { return state_; }
  void save_state();
  [[nodiscard]] uint64_t get_incarnation(const std::string& keeper_id) const;
  /// Gives this keeper an incarnation above `known_incarnation`. The caller saves the state.
  void start_incarnation(uint64_t known_incarnation);
  /// Adopts and saves the greater incarnations. One above this keeper's own makes it choose a higher one, or
  /// exit if it has used its own: the checks of the disk run once, and may predate that other process.
  void merge_incarnations(const google::protobuf::Map<std::string, uint64_t>& incarnations);
  /// Records that etcd has a marker of this process.
  void mark_incarnation_published() { is_incarnation_published_ = true; }
  /// Makes every log inactive at once, and ends the process once the keeper state is durable.
  void exit_as_superseded(const Status& evidence);
  [[nodiscard]] bool is_superseded() const { return is_superseded_; }
  [[nodiscard]] proto::DiskMarker get_durable_marker() const;
  /// The segment of the latest durable keeper state.
  [[nodiscard]] uint64_t get_state_segment_id() const { return state_segment_id_; }

  [[nodiscard]] Journal& get_journal() { return *journal_; }
  [[nodiscard]] const Journal& get_journal() const { return *journal_; }
  [[nodiscard]] const WalCache& get_cache() const { return cache_; }
  [[nodiscard]] const JournalUsage& get_usage() const { return usage_; }

 private:
  void handle_damage(const SegmentSpan& span, const Record* unverified_record);
  void handle_digest(uint64_t state_digest);
  /// Sets a log's end during replay. After damage, only a digest shows whether it is right.
  void set_replayed_end_lsn(Log& log, Lsn end_lsn);
  /// Initializes the accepted state of each log from the replayed one.
  void restore_logs();
  Status apply_record(const Record& record, const SegmentSpan& span);
  void apply_checkpoint(Log& log, proto::LogCheckpoint& checkpoint, const SegmentSpan& span);
  void apply_progress(Log& log, const proto::LogProgress& progress);
  [[nodiscard]] bool has_used_incarnation() const;
  void finish_batch();
  void update_readable_lsn(Log& log);
  void append_record(const Record& record);
  void append_wal_records(RecordType type, const Log& log, Lsn start_lsn, std::string_view wal);

  const Options& options_;
  Environment& environment_;
  Handlers handlers_;
  JournalUsage usage_;
  WalCache cache_;
  absl::btree_map<TimelineId, std::unique_ptr<Log>> logs_;
  proto::KeeperState state_;
  uint64_t durable_incarnation_ = 0;
  uint64_t state_segment_id_ = 0;
  /// Of the replayed records, and then of the queued ones.
  StateDigest digest_;
  DamageTracker damage_tracker_;
  SegmentSpan last_damage_;
  /// No digest has matched since the last damage, and the logs are not yet queued as stale.
  bool may_lack_metadata_ = false;
  bool has_local_markers_ = false;
  bool is_incarnation_published_ = false;
  bool is_superseded_ = false;
  /// Empty during replay.
  std::optional<Journal> journal_;
  /// The logs that the current batch extended, and those that it has a checkpoint of.
  std::vector<Log*> flushed_logs_;
  std::vector<Log*> checkpointed_logs_;
};

}  // namespace baton::keeper
