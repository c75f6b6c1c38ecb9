#include "pageserver/store/seal_writer.h"

#include <algorithm>

#include "pageserver/store/view_reader.h"

namespace baton::pageserver {

SealWriter::SealWriter(const RunJob& job, const Memtable& memtable,
                       std::span<const std::pair<PageKey, uint32_t>> keys)
    : memtable_(memtable) {
  ViewReader reader(job.storage, job.view, IoMode::kLocal);
  while (!keys.empty() && keys.front().first.kind == KeyKind::kMainFork) {
    const PageKey size_key = wal::get_size_key(keys.front().first);
    const auto is_in_fork = [&](const auto& entry) { return wal::get_size_key(entry.first) == size_key; };
    const std::span pages(keys.begin(), std::ranges::partition_point(keys, is_in_fork));
    keys = keys.subspan(pages.size());
    if (pages.size() < job.storage.min_bulk_page_count) continue;
    const auto old_size = reader.read_relation_size(pages.front().first, memtable.get_start_lsn());
    if (!old_size.ok()) continue;
    const auto first_new_page = std::ranges::partition_point(
        pages, [&](const auto& entry) { return entry.first.block < old_size->value_or(0); });
    if (static_cast<size_t>(pages.end() - first_new_page) >= job.storage.min_bulk_page_count)
      ranges_.emplace_back(first_new_page->first, pages.back().first);
  }
  while (writers_.size() <= ranges_.size())
    writers_.emplace_back(job.storage.layers.get_cache(), job.storage.max_layer_bytes, job.handle_layer);
}

StatusOr<RunPtr> SealWriter::finish() {
  Run run{memtable_.get_start_lsn(), memtable_.get_end_lsn(), false, memtable_.get_logical_bytes()};
  for (RunWriter& writer : writers_) {
    const StatusOr<RunPtr> part = writer.finish({});
    if (!part.ok()) {
      run.discard_files();
      return part.status();
    }
    for (const LayerPtr& layer : (*part)->layers) {
      const bool is_bulk = &writer != &writers_.front();
      run.layers.push_back(is_bulk ? make_bulk_layer(*layer, run.start_lsn, run.end_lsn) : layer);
    }
  }
  return std::make_shared<const Run>(std::move(run));
}

}  // namespace baton::pageserver
