#include "pageserver/store/merge_cursor.h"

#include <algorithm>

namespace baton::pageserver {

MergeCursor::MergeCursor(const RunJob& job, std::span<const RunPtr> runs, bool should_read_bulk_layers)
    : job_(job) {
  const CompactionUnit& unit = job.unit;
  const auto is_skipped = [&](const LayerPtr& layer) {
    const LayerSpan kept_layers = find_layers(unit.kept_layers, layer->first_key);
    return (layer->is_bulk() && !should_read_bulk_layers) || layer->last_key < unit.start_key ||
           (unit.end_key && layer->first_key >= *unit.end_key) ||
           (!kept_layers.empty() && kept_layers.front()->info.id() == layer->info.id());
  };
  for (const RunPtr& input : runs) {
    const auto run = std::make_shared<Run>(*input);
    std::erase_if(run->layers, is_skipped);
    for (const LayerSpan layers : {run->get_merged_layers(), run->get_bulk_layers()}) {
      if (!layers.empty()) cursors_.emplace_back(job.storage.layers, run, layers, unit.start_key);
    }
  }
}

StatusOr<bool> MergeCursor::advance_key() {
  if (job_.is_cancelled != nullptr && *job_.is_cancelled)
    return absl::CancelledError("the merge was cancelled");
  do {
    RETURN_IF_ERROR(move_to_next_key());
    if (!key_ || (job_.unit.end_key && *key_ >= *job_.unit.end_key)) return false;
  } while (!is_stored_by_shard(*key_, job_.view.shard));
  return true;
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
