#include "pageserver/store/seal_writer.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "pageserver/store/view_reader.h"

namespace baton::pageserver {
namespace {

using KeyEntry = std::pair<PageKey, uint32_t>;
using KeySpan = std::span<const KeyEntry>;

/// A longer gap ends a range: a later memtable probably fills it, and needs it for a bulk layer of its own.
constexpr int64_t kMaxGapBlockCount = 32;

/// Splits `pages`, which belong to one fork, into the parts that a new bulk layer can span without
/// overlapping an earlier one.
std::vector<KeySpan> find_free_spans(const RunJob& job, const Memtable& memtable, KeySpan pages) {
  const auto find_page = [&](const PageKey& key) {
    return std::ranges::lower_bound(pages, key, {}, &KeyEntry::first);
  };
  if (job.view.runs.back()->end_lsn < memtable.get_start_lsn()) {
    // The previous memtable is being sealed concurrently. Its bulk layers end below the fork's size.
    PageKey key = pages.front().first;
    const auto size =
        ViewReader(job.storage, job.view, IoMode::kLocal).read_relation_size(key, memtable.get_start_lsn());
    if (!size.ok()) return {};
    key.block = size->value_or(0);
    pages = {find_page(key), pages.end()};
  }
  std::vector<const Layer*> layers;
  for (const RunPtr& run : get_current_runs(job.view.runs)) {
    for (const LayerPtr& layer : run->get_bulk_layers()) {
      if (!pages.empty() && layer->last_key >= pages.front().first && layer->first_key <= pages.back().first)
        layers.push_back(layer.get());
    }
  }
  std::ranges::sort(layers, {}, &Layer::first_key);
  std::vector<KeySpan> spans;
  for (const Layer* layer : layers) {
    spans.emplace_back(pages.begin(), find_page(layer->first_key));
    pages = {std::ranges::upper_bound(pages, layer->last_key, {}, &KeyEntry::first), pages.end()};
  }
  spans.push_back(pages);
  return spans;
}

enum class PageChange {
  /// An extension has added the page, and nothing has filled it yet.
  kZeroed,
  kInitialized,
  kUpdated,
};

/// Returns the part of `pages` in which the initialized pages outnumber the other blocks most. Concurrent
/// inserters extend a fork far ahead and fill the gaps later, so its size does not tell which pages are new.
KeySpan find_densest_range(KeySpan pages, absl::FunctionRef<PageChange(const KeyEntry&)> get_change) {
  KeySpan best_range;
  int64_t best_score = 0;
  int64_t score = 0;
  int64_t next_block = 0;
  for (size_t begin = 0, index = 0; index < pages.size(); ++index) {
    const PageChange change = get_change(pages[index]);
    if (change == PageChange::kZeroed) continue;
    const int64_t block = pages[index].first.block;
    const int64_t gap = block - std::exchange(next_block, block + 1);
    score = gap > kMaxGapBlockCount ? 0 : std::max<int64_t>(score - gap, 0);
    if (score == 0) begin = index;
    score += change == PageChange::kInitialized ? 1 : -1;
    if (score > best_score) {
      best_score = score;
      best_range = pages.subspan(begin, index + 1 - begin);
    }
  }
  return best_range;
}

}  // namespace

SealWriter::SealWriter(const RunJob& job, const Memtable& memtable, KeySpan keys,
                       std::span<const Memtable::Entry* const> entries)
    : memtable_(memtable) {
  const auto get_change = [&, first_key = keys.data()](const KeyEntry& key) {
    if (entries[key.second - 1]->get_version().bytes.empty()) return PageChange::kZeroed;
    const Version oldest = entries[&key == first_key ? 0 : (&key - 1)->second]->get_version();
    return oldest.kind == VersionKind::kRecord ? PageChange::kUpdated : PageChange::kInitialized;
  };
  while (!keys.empty() && keys.front().first.kind == KeyKind::kMainFork) {
    const PageKey size_key = wal::get_size_key(keys.front().first);
    const auto is_in_fork = [&](const KeyEntry& key) { return wal::get_size_key(key.first) == size_key; };
    const KeySpan pages(keys.begin(), std::ranges::partition_point(keys, is_in_fork));
    keys = keys.subspan(pages.size());
    if (pages.size() < job.storage.min_bulk_page_count) continue;
    for (std::vector<KeySpan> spans = find_free_spans(job, memtable, pages); !spans.empty();) {
      const KeySpan span = spans.back();
      spans.pop_back();
      const KeySpan range = find_densest_range(span, get_change);
      if (range.size() < job.storage.min_bulk_page_count) continue;
      ranges_.emplace_back(range.front().first, range.back().first);
      spans.emplace_back(span.begin(), range.begin());
      spans.emplace_back(range.end(), span.end());
    }
  }
  std::ranges::sort(ranges_);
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
