#pragma once

#include <absl/container/btree_set.h>

#include "common/units.h"
#include "consensus/acceptor.h"
#include "keeper/store/wal_index.h"

namespace baton::keeper {

/// Why the keeper believes that it has forgotten nothing of a log since it started.
enum class Verification {
  kNone,
  /// The disk is as its last process left it. Another peer's later marker or claim can still refute this.
  kWitness,
  /// The log was created in this process, or recovered from its peers.
  kComplete,
};

/// The readers that a tenant's record lists.
struct ExpectedReaders {
  bool has_page_servers = false;
  absl::btree_set<std::string> page_server_ids;
  bool has_replicas = false;
};

/// One log on this keeper. It exists until the process exits, after its removal as a tombstone.
struct Log {
  Log(TimelineId log_timeline, JournalUsage& usage) : timeline(log_timeline), index(usage) {}

  [[nodiscard]] bool is_removed() const { return acceptor.get_metadata().is_removed(); }
  [[nodiscard]] bool is_diverged() const { return acceptor.get_metadata().fork_lsn() != 0; }
  /// Returns the end of the WAL that readers and object storage may get.
  [[nodiscard]] Lsn get_served_lsn() const {
    return is_diverged() ? std::min(readable_lsn, Lsn(acceptor.get_metadata().fork_lsn())) : readable_lsn;
  }
  [[nodiscard]] bool is_verified() const { return verification >= Verification::kWitness; }
  /// Whether this keeper is eligible for the log's quorums.
  [[nodiscard]] bool is_active() const {
    return is_verified() && !acceptor.get_metadata().is_stale() && !is_removed() && !uncommitted_gap &&
           !is_diverged();
  }
  /// Requires that no checkpoint is queued.
  void update_uncommitted_gap() { uncommitted_gap = index.find_gap({acceptor.get_commit_lsn(), flush_lsn}); }
  /// Whether the durable WAL belongs to the history that `acceptor` has installed.
  [[nodiscard]] bool is_history_durable() const { return pending_history_count == 0; }
  [[nodiscard]] consensus::LogPosition get_position() const {
    return consensus::get_log_position(durable_metadata.history(), flush_lsn);
  }

  const TimelineId timeline;
  /// What has been accepted, and is durable or queued in the journal.
  consensus::Acceptor acceptor;
  Verification verification = Verification::kNone;
  /// The latest incarnation of this process that a quorum of the log's peers has stored; 0 without one.
  uint64_t confirmed_incarnation = 0;
  /// After a start, readers wait until a peer's history has been checked for a fork, or every poll has
  /// failed.
  bool is_awaiting_first_poll = false;
  /// From the catalog; 0 selects the default.
  uint64_t quota_bytes = 0;
  /// From the catalog. Unset for a log that an earlier process has stored, until its record is known.
  std::optional<ExpectedReaders> expected_readers = ExpectedReaders();
  /// When the holder of the promised term becomes silent, unless it is heard.
  TimePoint silence_time;
  bool is_writer_silent = false;
  /// A read has waited in vain while the writer was silent. The Synchronizer resets it.
  bool has_expired_read = false;
  /// The latest term whose writer has reported proto::Append.has_waived_clean_stop to this process.
  Term clean_stop_waiver_term;
  /// This keeper has taken over the uploads from keepers that rank before it.
  bool has_taken_over_uploads = false;
  /// How many uploads in a row were small. Each doubles the time until the next small one.
  uint32_t small_upload_count = 0;

  // The durable state, which changes only when a journal record has been synced.
  proto::LogMetadata durable_metadata;
  Lsn flush_lsn;
  WalIndex index;
  /// The first damaged range that is not known to be committed. The keeper may have acknowledged it, so it
  /// stays until it is copied from a peer, or until enough peers are known to lack it.
  std::optional<LsnRange> uncommitted_gap;
  /// The segment of the latest checkpoint; 0 without one.
  uint64_t checkpoint_segment_id = 0;
  uint64_t checkpoint_bytes = 0;
  /// Checkpoints that are queued, and those of them that install a history.
  uint32_t pending_checkpoint_count = 0;
  uint32_t pending_history_count = 0;
  Term queued_history_term;

  /// WAL below this position is committed, and durable here unless it was skipped.
  Lsn readable_lsn;
  /// WAL below this position is in object storage. It can exceed flush_lsn.
  Lsn uploaded_lsn;
  /// Local WAL below this position is dropped once the journal has recorded that.
  Lsn trim_lsn;
  /// The positions that were last queued in the journal.
  proto::LogProgress saved_progress;
};

}  // namespace baton::keeper
