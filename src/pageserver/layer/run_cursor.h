#pragma once

#include <string>

#include "pageserver/layer/layer_store.h"

namespace baton::pageserver {

/// Reads the visible entries of a run's merged or bulk layers in order, from `start_key` on, with large reads
/// that bypass the disk cache on a miss.
class RunCursor {
 public:
  RunCursor(LayerStore& store, RunPtr run, LayerSpan layers, const PageKey& start_key);
  RunCursor(const RunCursor&) = delete;

  /// Moves to the first or next entry and invalidates the previous one's bytes. Blocks.
  Status advance();

  [[nodiscard]] bool is_at_end() const { return layers_.empty(); }
  [[nodiscard]] const PageKey& get_key() const { return entries_.get_key(); }
  [[nodiscard]] const Version& get_version() const { return entries_.get_version(); }

 private:
  [[nodiscard]] bool is_entry_visible() const;
  Status load_next_block();
  Status fill_window(const Layer& layer, bool is_remote);
  Status decode_from_window(const Layer& layer);

  LayerStore& store_;
  RunPtr run_;
  /// From the current layer on.
  LayerSpan layers_;
  PageKey start_key_;
  IndexPtr index_;
  size_t next_block_index_ = 0;
  /// The current layer's bytes from `window_offset_` on.
  std::string window_;
  uint64_t window_offset_ = 0;
  std::string block_;
  BlockCursor entries_;
};

}  // namespace baton::pageserver
