#pragma once

#include <string>

#include "pageserver/layer/layer_store.h"

namespace baton::pageserver {

/// Reads a run's visible entries in order, with large reads that bypass the disk cache on a miss.
class RunCursor {
 public:
  RunCursor(LayerStore& store, RunPtr run) : store_(store), run_(std::move(run)) {}
  RunCursor(const RunCursor&) = delete;

  /// Moves to the first or next entry and invalidates the previous one's bytes. Blocks.
  Status advance();

  [[nodiscard]] bool is_at_end() const { return layer_index_ == run_->layers.size(); }
  [[nodiscard]] const PageKey& get_key() const { return entries_.get_key(); }
  [[nodiscard]] const Version& get_version() const { return entries_.get_version(); }

 private:
  Status load_next_block();
  Status fill_window(const Layer& layer, bool is_remote);
  Status decode_from_window(const Layer& layer);

  LayerStore& store_;
  RunPtr run_;
  size_t layer_index_ = 0;
  IndexPtr index_;
  size_t next_block_index_ = 0;
  /// The current layer's bytes from `window_offset_` on.
  std::string window_;
  uint64_t window_offset_ = 0;
  std::string block_;
  BlockCursor entries_;
};

}  // namespace baton::pageserver
