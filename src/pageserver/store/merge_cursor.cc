#include "pageserver/store/merge_cursor.h"

#include <algorithm>

namespace baton::pageserver {

MergeCursor::MergeCursor(const RunJob& job, std::span<const RunPtr> runs, bool should_read_bulk_layers)
    : job_(job) {
  for (const RunPtr& run : runs) {
    cursors_.emplace_back(job.storage.layers, run, run->get_merged_layers(), job.start_key);
    if (should_read_bulk_layers && !run->get_bulk_layers().empty())
      cursors_.emplace_back(job.storage.layers, run, run->get_bulk_layers(), job.start_key);
  }
}

StatusOr<bool> MergeCursor::advance_key() {
  if (job_.is_cancelled != nullptr && *job_.is_cancelled)
    return absl::CancelledError("the merge was cancelled");
  const bool is_first_key = !key_;
  do {
    RETURN_IF_ERROR(move_to_next_key());
  } while (key_ && !is_stored_by_shard(*key_, job_.view.shard));
  uint64_t input_bytes = 0;
  for (const RunCursor& cursor : cursors_) input_bytes += cursor.get_decoded_bytes();
  return key_ && (is_first_key || input_bytes < job_.max_input_bytes);
}

Status MergeCursor::move_to_next_key() {
  std::optional<PageKey> next_key;
  key_cursors_.clear();
  for (RunCursor& cursor : cursors_) {
    if (!key_) RETURN_IF_ERROR(cursor.advance());
    while (!cursor.is_at_end() && cursor.get_key() == key_) RETURN_IF_ERROR(cursor.advance());
    if (cursor.is_at_end() || (next_key && cursor.get_key() > *next_key)) continue;
    if (std::exchange(next_key, cursor.get_key()) != cursor.get_key()) key_cursors_.clear();
    key_cursors_.push_back(&cursor);
  }
  key_ = next_key;
  has_returned_version_ = false;
  select_newest_cursor();
  return OkStatus();
}

void MergeCursor::select_newest_cursor() {
  // Without bulk layers they are already in order.
  std::ranges::sort(key_cursors_, {}, [](const RunCursor* cursor) { return cursor->get_version().lsn; });
  competing_lsn_ = key_cursors_.size() < 2 ? Lsn() : key_cursors_.rbegin()[1]->get_version().lsn;
}

StatusOr<const Version*> MergeCursor::read_version() {
  if (std::exchange(has_returned_version_, true) && !key_cursors_.empty()) {
    RunCursor& cursor = *key_cursors_.back();
    RETURN_IF_ERROR(cursor.advance());
    if (cursor.is_at_end() || cursor.get_key() != *key_) {
      key_cursors_.pop_back();
      competing_lsn_ = key_cursors_.size() < 2 ? Lsn() : key_cursors_.rbegin()[1]->get_version().lsn;
    } else if (cursor.get_version().lsn < competing_lsn_) {
      select_newest_cursor();
    }
  }
  return key_cursors_.empty() ? nullptr : &key_cursors_.back()->get_version();
}

}  // namespace baton::pageserver
