#include "pageserver/store/view_reader.h"

#include <algorithm>
#include <memory>
#include <ranges>

namespace baton::pageserver {
namespace {

/// A longer chain is replayed on a worker thread, even if its redo is native.
constexpr size_t kMaxNonBlockingChainLength = 2048;
/// Cheaper pages are not worth a slot of the value cache.
constexpr size_t kMinCachedChainLength = 8;
constexpr size_t kMaxRetainedBlockCount = 64;
/// How many buffers a chain searches for a block that the previous chain decoded.
constexpr ptrdiff_t kBlockSearchDistance = 4;

/// Returns the view's pending base run if it has `key` at `lsn`. While its layers are still being downloaded,
/// its inputs are the better source.
const Run* find_pending_base(const View& view, const PageKey& key, Lsn lsn) {
  const Run* run = view.pending_base.get();
  if (run == nullptr || key >= view.pending_end_key || lsn < run->end_lsn || !is_relation_page_key(key))
    return nullptr;
  const auto is_downloaded = [](const LayerPtr& layer) { return LayerStore::is_downloaded(*layer); };
  return std::ranges::all_of(find_layers(run->get_merged_layers(), key), is_downloaded) ? run : nullptr;
}

}  // namespace

/// The versions that make up one value, newest first, with the buffers that hold them.
struct ViewReader::Chain {
  static Chain& get_thread_instance() {
    thread_local Chain chain;
    return chain;
  }

  void reset(const PageKey& new_key, Lsn lsn) {
    key = new_key;
    key_hash = hash_key(key);
    max_lsn = lsn;
    is_complete = false;
    has_miss = false;
    versions.clear();
    if (blocks.size() > kMaxRetainedBlockCount) blocks.resize(kMaxRetainedBlockCount);
    block_count = 0;
    decoded_block_count = 0;
    layer_count = 0;
  }

  /// Completes the chain with the cached value if no version can lie between the two.
  bool complete_from_cache() {
    if (!is_complete && cached && max_lsn <= cached->verified_lsn) {
      versions.push_back({cached->version_lsn, VersionKind::kImage, cached_value});
      is_complete = true;
    }
    return is_complete;
  }

  /// Takes `version` if it is in (source_start_lsn, max_lsn]. Returns whether the source's older
  /// versions are of interest.
  bool add_version(const Version& version) {
    if (version.lsn > max_lsn) return true;
    if (version.lsn <= source_start_lsn) return false;
    max_lsn = version.lsn;
    if (complete_from_cache()) return false;
    versions.push_back(version);
    is_complete = version.kind != VersionKind::kRecord;
    return !is_complete;
  }

  /// Records that every version above `lsn` has been seen.
  void skip_to(Lsn lsn) { max_lsn = std::min(max_lsn, lsn); }

  /// Adjacent pages are often in the same blocks, so a buffer that an earlier chain filled is reused as it
  /// is.
  StatusOr<std::string_view> read_block(ViewReader& reader, const LayerPtr& layer, const LayerIndex& index,
                                        size_t block_index) {
    if (block_count == blocks.size()) blocks.emplace_back();
    const auto position = blocks.begin() + static_cast<ptrdiff_t>(block_count++);
    const auto end = position + std::min(blocks.end() - position, kBlockSearchDistance);
    const auto match = std::find_if(position, end, [&](const std::unique_ptr<Block>& block) {
      return block && !block->content.empty() && block->layer_id == layer->info.id() &&
             block->offset == index.get_offset(block_index);
    });
    if (match != end) std::iter_swap(position, match);
    if (!*position) *position = std::make_unique<Block>();
    Block& block = **position;
    if (match == end) {
      ++decoded_block_count;
      block.content = {};
      block.layer_id = layer->info.id();
      ASSIGN_OR_RETURN(const std::string_view stored,
                       reader.read_range(layer, index.get_block_range(block_index)));
      ASSIGN_OR_RETURN(block.content,
                       decode_block(block.layer_id, index.get_block(block_index), stored, block.buffer));
      block.offset = index.get_offset(block_index);
    }
    return block.content;
  }

  struct Block {
    uint64_t layer_id = 0;
    uint64_t offset = 0;
    std::string buffer;
    /// Within `buffer`; empty after a failed read.
    std::string_view content;
  };

  PageKey key;
  uint64_t key_hash = 0;
  Lsn max_lsn;
  /// Older versions in the memtable or run being searched are left to the next one, which repeats them.
  Lsn source_start_lsn;
  bool is_complete = false;
  bool has_miss = false;
  std::vector<Version> versions;
  std::optional<ValueCache::Validity> cached;
  std::string cached_value;
  std::vector<std::unique_ptr<Block>> blocks;
  size_t block_count = 0;
  size_t decoded_block_count = 0;
  size_t layer_count = 0;
};

StatusOr<std::string_view> ViewReader::read_range(const LayerPtr& layer, const LayerRange& range) {
  if (!fetched_ranges_.empty()) {
    const auto entry = fetched_ranges_.find(std::tuple(layer->info.id(), range.offset, range.size_bytes));
    if (entry != fetched_ranges_.end()) return std::string_view(entry->second.get(), range.size_bytes);
  }
  StatusOr<std::string_view> bytes = storage_.layers.read_range(*layer, range, mode_);
  if (is_miss(bytes.status())) missing_ranges_.push_back({range, layer});
  return bytes;
}

StatusOr<const LayerIndex*> ViewReader::get_index(const LayerPtr& layer) {
  auto& [indexed_layer, found_index] = indexes_[layer->info.id() % indexes_.size()];
  if (indexed_layer == layer.get()) return found_index.get();
  IndexPtr index = storage_.layers.get_cache().find_index(*layer->file);
  if (!index) {
    ASSIGN_OR_RETURN(const std::string_view bytes, read_range(layer, get_index_range(layer->info)));
    ASSIGN_OR_RETURN(index, storage_.layers.load_index(*layer, bytes));
  }
  indexed_layer = layer.get();
  found_index = std::move(index);
  return found_index.get();
}

StatusOr<bool> ViewReader::collect_from_blocks(const LayerPtr& layer, const LayerIndex& index, Chain& chain) {
  for (size_t block_index = index.find_block(chain.key, chain.max_lsn); block_index < index.get_block_count();
       ++block_index) {
    ASSIGN_OR_RETURN(const std::string_view block, chain.read_block(*this, layer, index, block_index));
    BlockCursor cursor(block);
    while (cursor.advance()) {
      const auto order = cursor.get_key() <=> chain.key;
      if (order > 0 || (order == 0 && !chain.add_version(cursor.get_version()))) return false;
    }
    RETURN_IF_ERROR(cursor.check_end());
  }
  return true;
}

Status ViewReader::collect_from_layer(const LayerPtr& layer, Chain& chain) {
  ++chain.layer_count;
  ASSIGN_OR_RETURN(const LayerIndex* index, get_index(layer));
  if (!index->may_contain(chain.key_hash)) return OkStatus();
  if (!index->is_summary()) return collect_from_blocks(layer, *index, chain).status();
  for (size_t segment = index->find_block(chain.key, chain.max_lsn); segment < index->get_block_count();
       ++segment) {
    ASSIGN_OR_RETURN(const std::string_view bytes,
                     read_range(layer, index->get_segment_range(layer->info, segment)));
    ASSIGN_OR_RETURN(const bool can_continue,
                     collect_from_blocks(layer, index->decode_segment(segment, bytes), chain));
    if (!can_continue) break;
  }
  return OkStatus();
}

Status ViewReader::collect_from_layers(LayerSpan layers, Lsn start_lsn, Chain& chain) {
  chain.source_start_lsn = start_lsn;
  for (const LayerPtr& layer : layers) {
    if (chain.is_complete || chain.max_lsn <= start_lsn) break;
    const Status status = collect_from_layer(layer, chain);
    // After a miss the search continues, so that one round of I/O serves the whole chain.
    chain.has_miss |= is_miss(status);
    if (!is_miss(status)) RETURN_IF_ERROR(status);
  }
  return OkStatus();
}

Status ViewReader::collect_from_run(const Run& run, Chain& chain) {
  const Lsn start_lsn = run.is_base ? Lsn() : run.start_lsn;
  const LayerSpan merged_layers = find_layers(run.get_merged_layers(), chain.key);
  if (const LayerSpan bulk_layers = find_layers(run.get_bulk_layers(), chain.key); !bulk_layers.empty()) {
    // The merged layers have the versions above and below those of the bulk layers.
    const proto::LayerInfo& bulk = bulk_layers.front()->info;
    const Lsn bulk_end_lsn = std::max(start_lsn, Lsn(bulk.bulk_end_lsn()));
    RETURN_IF_ERROR(collect_from_layers(merged_layers, bulk_end_lsn, chain));
    chain.skip_to(bulk_end_lsn);
    RETURN_IF_ERROR(collect_from_layers(bulk_layers, std::max(start_lsn, Lsn(bulk.bulk_start_lsn())), chain));
  }
  return collect_from_layers(merged_layers, start_lsn, chain);
}

Status ViewReader::collect_chain(const PageKey& key, Lsn lsn, Chain& chain) {
  if (lsn < view_.runs.front()->end_lsn) {
    return make_error(StatusCode::kOutOfRange, "cannot read timeline {} at lsn={}: its history starts at {}",
                      view_.timeline, lsn, view_.runs.front()->end_lsn);
  }
  chain.reset(key, lsn);
  chain.cached = storage_.values.find(view_.timeline, key, lsn, chain.cached_value);
  for (const MemtablePtr& memtable : std::views::reverse(view_.memtables)) {
    if (chain.complete_from_cache()) break;
    chain.source_start_lsn = std::max(memtable->get_start_lsn(), view_.runs.back()->end_lsn);
    if (chain.source_start_lsn >= chain.max_lsn) continue;
    const Memtable::Entry* entry = memtable->find(key);
    while (entry != nullptr && chain.add_version(entry->get_version())) entry = entry->previous;
    chain.skip_to(chain.source_start_lsn);
  }
  const Run* pending_base = find_pending_base(view_, key, lsn);
  for (const RunPtr& listed_run : std::views::reverse(view_.runs)) {
    if (chain.complete_from_cache()) break;
    const bool is_replaced = pending_base != nullptr && listed_run->end_lsn == pending_base->end_lsn;
    const Run* run = is_replaced ? pending_base : listed_run.get();
    if (!run->is_visible_at(chain.max_lsn)) continue;
    chain.skip_to(run->end_lsn);
    RETURN_IF_ERROR(collect_from_run(*run, chain));
    if (run->is_base) break;
    chain.skip_to(run->start_lsn);
  }
  return chain.has_miss ? make_miss() : OkStatus();
}

void ViewReader::cache_value(const Chain& chain, Lsn version_lsn, Lsn lsn, std::string_view value) {
  storage_.values.insert(view_.timeline, chain.key, {version_lsn, lsn}, value);
}

Status ViewReader::read_page(const PageKey& key, Lsn lsn, std::span<char, kPageSize> page,
                             const SparseGrowths& growths, bool should_cache) {
  Chain& chain = Chain::get_thread_instance();
  RETURN_IF_ERROR(collect_chain(key, lsn, chain));
  // The whole batch will be read again.
  if (!missing_ranges_.empty()) return make_miss();
  block_read_count_ += chain.block_count;
  std::vector<Version>& versions = chain.versions;
  if (versions.empty() || growths.is_obsolete(key.block, versions.front().lsn)) {
    std::ranges::fill(page, 0);
    return OkStatus();
  }
  if (!chain.is_complete) {
    return make_error(StatusCode::kDataLoss, "page {} of timeline {} has no base below its record at lsn={}",
                      to_string(key), view_.timeline, versions.back().lsn);
  }
  if (versions.size() == 1 && versions[0].kind == VersionKind::kImage &&
      versions[0].bytes.size() == kPageSize) {
    copy_bytes(page.data(), versions[0].bytes);
    return OkStatus();
  }
  std::ranges::reverse(versions);
  const bool is_blocking =
      versions.size() > kMaxNonBlockingChainLength || storage_.redo.is_blocking(key, versions);
  if (is_blocking && mode_ == IoMode::kNonBlocking) return make_miss();
  RETURN_IF_ERROR(storage_.redo.rebuild_page(view_.timeline, key, versions, page));
  if (should_cache &&
      (is_blocking || chain.decoded_block_count > 2 || versions.size() >= kMinCachedChainLength)) {
    cache_value(chain, versions.back().lsn, lsn, {page.data(), page.size()});
  }
  return OkStatus();
}

Status ViewReader::rebuild_page(const PageKey& key, Lsn lsn, std::span<char, kPageSize> page) {
  return read_page(key, lsn, page, {}, false);
}

Status ViewReader::read_pages(std::span<const PageKey> keys, Lsn lsn, char* output) {
  Status result;
  std::optional<PageKey> size_key;
  uint32_t block_count = 0;
  SparseGrowths growths;
  block_read_count_ = 0;
  // The loop continues after a missing range, to report those of the whole batch.
  const auto should_stop = [&](const Status& status) {
    if (!status.ok()) result = status;
    return !status.ok() && (!is_miss(status) || missing_ranges_.empty());
  };
  for (const PageKey& key : keys) {
    const std::span<char, kPageSize> page(std::exchange(output, output + kPageSize), kPageSize);
    if (is_relation_page_key(key) && size_key != wal::get_size_key(key)) {
      size_key = wal::get_size_key(key);
      const auto size = read_relation_size(key, lsn);
      if (should_stop(size.status())) break;
      block_count = size.ok() ? size->value_or(0) : UINT32_MAX;
      StatusOr<SparseGrowths> fork_growths = read_sparse_growths(key, lsn);
      if (should_stop(fork_growths.status())) break;
      growths = std::move(fork_growths).value_or(SparseGrowths());
    }
    if (is_relation_page_key(key) && key.block >= block_count) {
      std::ranges::fill(page, 0);
    } else if (should_stop(read_page(key, lsn, page, growths, result.ok()))) {
      break;
    }
  }
  return result;
}

StatusOr<Version> ViewReader::read_size_version(const PageKey& key, Lsn lsn) {
  Chain& chain = Chain::get_thread_instance();
  RETURN_IF_ERROR(collect_chain(key, lsn, chain));
  // A key without versions is cached as an empty image at `lsn`.
  const Version version = chain.versions.empty() ? Version{lsn} : chain.versions.front();
  if (chain.layer_count > 0 || chain.versions.empty()) cache_value(chain, version.lsn, lsn, version.bytes);
  return version;
}

StatusOr<std::optional<uint32_t>> ViewReader::read_relation_size(const PageKey& page, Lsn lsn) {
  ASSIGN_OR_RETURN(const Version version, read_size_version(wal::get_size_key(page), lsn));
  return wal::decode_relation_size(version.bytes);
}

StatusOr<SparseGrowths> ViewReader::read_sparse_growths(const PageKey& page, Lsn lsn) {
  const auto is_below_base_run = [this, lsn](Lsn version_lsn) {
    return std::ranges::any_of(view_.runs, [&](const RunPtr& run) {
      return run->is_base && version_lsn <= run->end_lsn && run->end_lsn <= lsn;
    });
  };
  SparseGrowths growths;
  for (Lsn max_lsn = lsn;;) {
    ASSIGN_OR_RETURN(const Version version, read_size_version(wal::get_sparse_growth_key(page), max_lsn));
    const std::optional<uint32_t> first_block = wal::decode_relation_size(version.bytes);
    if (!first_block || is_below_base_run(version.lsn)) return growths;
    growths.entries.push_back({version.lsn, *first_block});
    max_lsn = Lsn(version.lsn.value - 1);
  }
}

StatusOr<std::optional<ViewReader::Value>> ViewReader::read_image(const PageKey& key, Lsn lsn) {
  Chain& chain = Chain::get_thread_instance();
  RETURN_IF_ERROR(collect_chain(key, lsn, chain));
  if (chain.versions.empty()) return std::nullopt;
  return Value{chain.versions.front().lsn, std::string(chain.versions.front().bytes)};
}

}  // namespace baton::pageserver
