#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "pageserver/store/view.h"

namespace baton::pageserver {

/// A part of a layer that is not in the disk cache.
struct MissingRange {
  LayerPtr layer;
  /// Null if the index itself is missing.
  IndexPtr index;
  size_t block_index = 0;
};

/// Downloads `range` into the cache. Blocks.
Status fetch_missing_range(LayerStore& store, const MissingRange& range);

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

  /// What IoMode::kLocal reads lacked, including what they would probably have needed next.
  std::vector<MissingRange> take_missing_ranges() { return std::exchange(missing_ranges_, {}); }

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
  Status handle_layer_error(const Status& error, MissingRange range, Chain& chain);
  void cache_value(const Chain& chain, Lsn version_lsn, Lsn lsn, std::string_view value);

  const Storage& storage_;
  const View& view_;
  IoMode mode_;
  std::vector<MissingRange> missing_ranges_;
  /// The indexes that earlier pages of a batch used, by layer id. A lookup in the shared cache writes to
  /// memory that all serving threads use.
  std::array<std::pair<const Layer*, IndexPtr>, 32> indexes_;
};

}  // namespace baton::pageserver
