#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "pageserver/store/view.h"

namespace baton::pageserver {

/// A part of a layer that a read could not obtain in its IoMode.
struct MissingRange : LayerRange {
  LayerPtr layer;
};

/// The sparse extensions of one fork; see wal::get_sparse_growth_key.
struct SparseGrowths {
  /// Returns whether an extension after `version_lsn` has replaced `block` with zeros.
  [[nodiscard]] bool is_obsolete(uint32_t block, Lsn version_lsn) const {
    return std::ranges::any_of(
        entries, [&](const Entry& entry) { return entry.lsn > version_lsn && block >= entry.first_block; });
  }

  struct Entry {
    Lsn lsn;
    uint32_t first_block = 0;
  };
  std::vector<Entry> entries;
};

/// Reads values from a view. The view must have every version up to the requested LSNs. A read that
/// needs more than `mode` allows returns make_miss(); one below the retained history is OutOfRange.
/// Reads use per-thread buffers, so a reader stays on one thread during a call.
class ViewReader {
 public:
  struct Value {
    Lsn lsn;
    std::string bytes;
  };

  ViewReader(const Storage& storage, const View& view, IoMode mode)
      : storage_(storage), view_(view), mode_(mode) {}

  /// Writes one page per key to `output`. Keys without versions and blocks beyond their fork's size
  /// read as zeros.
  Status read_pages(std::span<const PageKey> keys, Lsn lsn, char* output);
  /// Like read_pages, but ignores the fork's size and sparse extensions, and leaves the value cache
  /// unchanged.
  Status rebuild_page(const PageKey& key, Lsn lsn, std::span<char, kPageSize> page);

  /// Returns the size of the fork that contains `page`, or nullopt if it does not exist.
  StatusOr<std::optional<uint32_t>> read_relation_size(const PageKey& page, Lsn lsn);
  /// Omits the extensions below the latest base run, which has none of the versions that they made obsolete.
  StatusOr<SparseGrowths> read_sparse_growths(const PageKey& page, Lsn lsn);
  /// Returns the newest version of a key that has only images.
  StatusOr<std::optional<Value>> read_image(const PageKey& key, Lsn lsn);

  /// What the reads that missed have lacked, including what they would probably have needed next.
  std::vector<MissingRange> take_missing_ranges() { return std::exchange(missing_ranges_, {}); }
  /// Later reads use the verified `bytes` of `range`, whether or not the disk cache has them.
  void add_fetched_range(const MissingRange& range, std::shared_ptr<const char> bytes) {
    fetched_ranges_[{range.layer->info.id(), range.offset, range.size_bytes}] = std::move(bytes);
  }
  void set_mode(IoMode mode) { mode_ = mode; }
  [[nodiscard]] bool has_waited_for_io() const {
    return !fetched_ranges_.empty() || mode_ != IoMode::kNonBlocking;
  }
  /// The sum, over the pages of the last read_pages, of the blocks that each is built from.
  [[nodiscard]] size_t get_block_read_count() const { return block_read_count_; }

 private:
  struct Chain;

  Status read_page(const PageKey& key, Lsn lsn, std::span<char, kPageSize> page, const SparseGrowths& growths,
                   bool should_cache);
  /// Reads a kRelationSize key. The result's bytes are valid until this thread's next read.
  StatusOr<Version> read_size_version(const PageKey& key, Lsn lsn);
  Status collect_chain(const PageKey& key, Lsn lsn, Chain& chain);
  Status collect_from_run(const Run& run, Chain& chain);
  /// Collects the versions above `start_lsn`.
  Status collect_from_layers(LayerSpan layers, Lsn start_lsn, Chain& chain);
  Status collect_from_layer(const LayerPtr& layer, Chain& chain);
  /// Returns whether the chain can continue after the last block of `index`.
  StatusOr<bool> collect_from_blocks(const LayerPtr& layer, const LayerIndex& index, Chain& chain);
  /// The result may be a summary, and is valid until the next call.
  StatusOr<const LayerIndex*> get_index(const LayerPtr& layer);
  /// As LayerStore::read_range.
  StatusOr<std::string_view> read_range(const LayerPtr& layer, const LayerRange& range);
  void cache_value(const Chain& chain, Lsn version_lsn, Lsn lsn, std::string_view value);

  const Storage& storage_;
  const View& view_;
  IoMode mode_;
  std::vector<MissingRange> missing_ranges_;
  /// By layer id, offset and size.
  absl::flat_hash_map<std::tuple<uint64_t, uint64_t, uint64_t>, std::shared_ptr<const char>> fetched_ranges_;
  size_t block_read_count_ = 0;
  /// The indexes that earlier pages of a batch used, by layer id. A lookup in the shared cache writes to
  /// memory that all serving threads use.
  std::array<std::pair<const Layer*, IndexPtr>, 32> indexes_;
};

}  // namespace baton::pageserver
