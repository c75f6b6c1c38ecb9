#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "pageserver/layer/run_cursor.h"
#include "pageserver/store/compaction.h"

namespace baton::pageserver {

/// Yields the versions of several runs by key, newest first, within the job's shard and unit. Omits
/// the unit's kept layers.
class MergeCursor {
 public:
  MergeCursor(const RunJob& job, std::span<const RunPtr> runs, bool should_read_bulk_layers);

  /// Skips the rest of the current key, and returns false at the end of the runs or of the unit.
  StatusOr<bool> advance_key();
  /// Returns the key's next version, valid until the next call, or null.
  StatusOr<const Version*> read_version();

  [[nodiscard]] const PageKey& get_key() const { return *key_; }

 private:
  Status move_to_next_key();
  void select_newest_cursor();

  const RunJob& job_;
  std::deque<RunCursor> cursors_;
  std::optional<PageKey> key_;
  /// The cursors that have versions of `key_` left. The last one is being read.
  std::vector<RunCursor*> key_cursors_;
  /// The newest version among the others.
  Lsn competing_lsn_;
  bool has_returned_version_ = false;
};

}  // namespace baton::pageserver
