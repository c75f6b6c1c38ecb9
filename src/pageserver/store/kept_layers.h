#pragma once

#include <optional>
#include <span>
#include <vector>

#include "pageserver/store/view.h"

namespace baton::pageserver {

/// Smaller layers are rewritten, which bounds their number.
inline uint64_t get_min_kept_bytes(const Storage& storage) { return storage.max_layer_bytes / 16; }

/// Stands for the `raw_bytes` of a layer that end at `key`.
struct KeySample {
  PageKey key;
  uint64_t raw_bytes = 0;
};

/// Returns up to 128 evenly spaced samples. Blocks.
StatusOr<std::vector<KeySample>> sample_keys(LayerStore& store, const Layer& layer);

/// Decides which layers of `runs` a base run at their end lists again. All methods block.
class KeptLayerSelector {
 public:
  KeptLayerSelector(const Storage& storage, const View& view, std::span<const RunPtr> runs)
      : storage_(storage), view_(view), runs_(runs) {}

  /// Returns `layer` of `run` as a bulk layer of the new base run, or null if it has to be rewritten. The
  /// results do not overlap, and no other input has a version within the keys and LSNs of one.
  StatusOr<LayerPtr> try_keep_layer(const Run& run, const Layer& layer);

 private:
  struct SparseGrowth {
    PageKey first_key;
    Lsn lsn;
  };

  [[nodiscard]] bool has_conflict(const Run& run, const Layer& layer) const;
  /// Reads ignore the sparse growths below a base run, so it must not have a version that one made obsolete.
  StatusOr<bool> may_have_obsolete_versions(const Layer& layer, Lsn start_lsn);
  [[nodiscard]] StatusOr<std::vector<SparseGrowth>> read_sparse_growths() const;
  /// Estimates the bytes that other layers have in the key range of `layer`.
  [[nodiscard]] StatusOr<uint64_t> estimate_overlapping_bytes(const Layer& layer) const;
  /// Estimates what remains of `layer` after a rewrite.
  [[nodiscard]] StatusOr<uint64_t> estimate_live_bytes(const Layer& layer) const;

  const Storage& storage_;
  const View& view_;
  std::span<const RunPtr> runs_;
  std::optional<std::vector<SparseGrowth>> growths_;
};

}  // namespace baton::pageserver
