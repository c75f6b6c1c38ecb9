#pragma once

#include <deque>

#include "pageserver/store/compaction.h"

namespace baton::pageserver {

/// Distributes a memtable's keys over the layers of its run. Each dense range of at least
/// Storage::min_bulk_page_count new pages gets bulk layers. Destruction before `finish` discards the files.
class SealWriter {
 public:
  SealWriter(const RunJob& job, const Memtable& memtable, std::span<const std::pair<PageKey, uint32_t>> keys,
             std::span<const Memtable::Entry* const> entries);

  /// Returns the writer for the versions of `key`. Keys ascend.
  RunWriter& select_writer(const PageKey& key) {
    while (range_index_ < ranges_.size() && key > ranges_[range_index_].second) ++range_index_;
    const bool is_bulk = range_index_ < ranges_.size() && key >= ranges_[range_index_].first;
    return writers_[is_bulk ? range_index_ + 1 : 0];
  }

  StatusOr<RunPtr> finish();

 private:
  const Memtable& memtable_;
  /// The first and last key of each range of new pages.
  std::vector<std::pair<PageKey, PageKey>> ranges_;
  size_t range_index_ = 0;
  /// The writer of the merged layers, then one per range.
  std::deque<RunWriter> writers_;
};

}  // namespace baton::pageserver
