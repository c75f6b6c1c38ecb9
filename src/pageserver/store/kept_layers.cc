#include "pageserver/store/kept_layers.h"

#include <algorithm>

#include "pageserver/store/compaction_policy.h"
#include "pageserver/store/merge_cursor.h"
#include "pageserver/store/view_reader.h"

namespace baton::pageserver {
namespace {

constexpr size_t kMaxSampleCount = 128;

bool overlaps_another_layer(LayerSpan layers, const Layer& layer) {
  return std::ranges::any_of(find_layers(layers, layer.first_key, layer.last_key),
                             [&](const LayerPtr& other) { return other.get() != &layer; });
}

}  // namespace

StatusOr<std::vector<KeySample>> sample_keys(LayerStore& store, const Layer& layer) {
  ASSIGN_OR_RETURN(const IndexPtr index, store.get_index(layer, IoMode::kRemote));
  const size_t stride = index->get_block_count() / kMaxSampleCount + 1;
  std::vector<KeySample> samples;
  for (size_t block = 0; block < index->get_block_count(); ++block) {
    if (block % stride == 0) samples.emplace_back();
    samples.back().key = index->get_block(block).last_key;
    samples.back().raw_bytes += index->get_block(block).raw_bytes;
  }
  return samples;
}

StatusOr<LayerPtr> KeptLayerSelector::try_keep_layer(const Run& run, const Layer& layer) {
  const uint64_t raw_bytes = layer.info.raw_bytes();
  const Lsn start_lsn = std::max(run.is_base ? Lsn() : run.start_lsn, Lsn(layer.info.bulk_start_lsn()));
  const Lsn end_lsn = layer.is_bulk() ? std::min(run.end_lsn, Lsn(layer.info.bulk_end_lsn())) : run.end_lsn;
  // A base run omits the size of a dropped fork, which would uncover an older one in a kept layer.
  if (!is_relation_page_key(layer.last_key) || start_lsn >= end_lsn ||
      raw_bytes < get_min_kept_bytes(storage_) || estimate_foreign_bytes(layer, view_.shard.count) > 0 ||
      has_conflict(run, layer)) {
    return nullptr;
  }
  ASSIGN_OR_RETURN(const bool is_obsolete, may_have_obsolete_versions(layer, start_lsn));
  if (is_obsolete) return nullptr;
  ASSIGN_OR_RETURN(const uint64_t overlapping_bytes, estimate_overlapping_bytes(layer));
  ASSIGN_OR_RETURN(const uint64_t live_bytes, estimate_live_bytes(layer));
  const uint64_t garbage_bytes = overlapping_bytes + raw_bytes - std::min(live_bytes, raw_bytes);
  return 100 * garbage_bytes < raw_bytes * storage_.max_kept_garbage_percent
             ? make_bulk_layer(layer, start_lsn, end_lsn)
             : nullptr;
}

/// Of two layers that overlap, a delta run's bulk layer has priority, then one of the base run.
bool KeptLayerSelector::has_conflict(const Run& run, const Layer& layer) const {
  if (!layer.is_bulk() && (!run.is_base || overlaps_another_layer(run.get_merged_layers(), layer)))
    return true;
  return std::ranges::any_of(runs_.subspan(run.is_base ? 0 : 1), [&](const RunPtr& other) {
    return overlaps_another_layer(other->get_bulk_layers(), layer);
  });
}

StatusOr<bool> KeptLayerSelector::may_have_obsolete_versions(const Layer& layer, Lsn start_lsn) {
  if (!growths_) {
    ASSIGN_OR_RETURN(growths_, read_sparse_growths());
  }
  return std::ranges::any_of(*growths_, [&](const SparseGrowth& growth) {
    PageKey last_key = growth.first_key;
    last_key.block = UINT32_MAX;
    return growth.lsn > start_lsn && growth.first_key <= layer.last_key && last_key >= layer.first_key;
  });
}

StatusOr<std::vector<KeptLayerSelector::SparseGrowth>> KeptLayerSelector::read_sparse_growths() const {
  const RunJob job{.storage = storage_,
                   .view = view_,
                   .unit = {PageKey{KeyKind::kRelationSize}, PageKey{KeyKind::kCommitLog}}};
  MergeCursor cursor(job, runs_.subspan(1), /*should_read_bulk_layers=*/false);
  std::vector<SparseGrowth> growths;
  while (true) {
    ASSIGN_OR_RETURN(const bool has_key, cursor.advance_key());
    if (!has_key) return growths;
    while (wal::is_sparse_growth_key(cursor.get_key())) {
      ASSIGN_OR_RETURN(const Version* version, cursor.read_version());
      if (version == nullptr) break;
      growths.push_back({get_grown_fork(cursor.get_key()), version->lsn});
      growths.back().first_key.block = wal::decode_relation_size(version->bytes).value_or(0);
    }
  }
}

StatusOr<uint64_t> KeptLayerSelector::estimate_overlapping_bytes(const Layer& layer) const {
  uint64_t raw_bytes = 0;
  for (const RunPtr& run : runs_) {
    for (const LayerSpan layers : {run->get_merged_layers(), run->get_bulk_layers()}) {
      for (const LayerPtr& other : find_layers(layers, layer.first_key, layer.last_key)) {
        if (other.get() == &layer) continue;
        ASSIGN_OR_RETURN(const IndexPtr index, storage_.layers.get_index(*other, IoMode::kRemote));
        const size_t end = index->find_block(layer.last_key, Lsn());
        for (size_t block = index->find_block(layer.first_key, Lsn(UINT64_MAX)); block < end; ++block)
          raw_bytes += index->get_block(block).raw_bytes;
      }
    }
  }
  return raw_bytes;
}

StatusOr<uint64_t> KeptLayerSelector::estimate_live_bytes(const Layer& layer) const {
  ViewReader reader(storage_, view_, IoMode::kRemote);
  const Lsn lsn = runs_.back()->end_lsn;
  if (wal::get_size_key(layer.first_key) == wal::get_size_key(layer.last_key)) {
    ASSIGN_OR_RETURN(const std::optional<uint32_t> size, reader.read_relation_size(layer.last_key, lsn));
    // The records that fill a page can be much larger than its image.
    if (layer.last_key.block < size) return (layer.last_key.block - layer.first_key.block + 1) * kPageSize;
  }
  ASSIGN_OR_RETURN(const std::vector<KeySample> samples, sample_keys(storage_.layers, layer));
  uint64_t live_bytes = 0;
  for (const KeySample& sample : samples) {
    ASSIGN_OR_RETURN(const std::optional<uint32_t> size, reader.read_relation_size(sample.key, lsn));
    if (sample.key.block < size) live_bytes += sample.raw_bytes;
  }
  return live_bytes;
}

}  // namespace baton::pageserver
