#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "keeper/journal/journal_format.h"

namespace baton::keeper {

struct LsnRange {
  Lsn start_lsn;
  Lsn end_lsn;
};

/// WAL of one log whose records lie within one span of the journal, possibly among those of other logs.
/// It ends at a frame end.
struct WalRun {
  Lsn start_lsn;
  Lsn end_lsn;
  SegmentSpan span;
};

/// The bytes of WAL that the indexes of all logs refer to.
struct JournalUsage {
  /// Has no entry for a segment without any.
  absl::btree_map<uint64_t, uint64_t> live_bytes_by_segment;
  uint64_t live_bytes = 0;
  /// The size of the latest checkpoints of all logs.
  uint64_t checkpoint_bytes = 0;
};

/// Locates the durable WAL of one log in the journal. Runs do not overlap and can have gaps between them.
/// Neighboring records are merged into runs of up to 256 KiB, so the index is small however small the
/// appends are.
class WalIndex {
 public:
  explicit WalIndex(JournalUsage& usage) : usage_(usage) {}

  /// Replaces whatever the index had for that range. `damage` is the last unreadable position before the
  /// run; no run is extended across it.
  void insert(const WalRun& run, const SegmentSpan& damage = {});
  void erase(LsnRange range);
  /// Erases the runs that end at or below `lsn`.
  void trim(Lsn lsn);

  /// Returns the run that contains `lsn`, or null. Valid until the index changes.
  [[nodiscard]] const WalRun* find_run(Lsn lsn) const;
  /// Returns the first part of `range` that no run contains.
  [[nodiscard]] std::optional<LsnRange> find_gap(LsnRange range) const;
  /// Keyed by end_lsn.
  [[nodiscard]] const absl::btree_map<Lsn, WalRun>& get_runs() const { return runs_; }

 private:
  void add_run(const WalRun& run);
  WalRun take_run(absl::btree_map<Lsn, WalRun>::iterator position);

  JournalUsage& usage_;
  absl::btree_map<Lsn, WalRun> runs_;
};

}  // namespace baton::keeper
