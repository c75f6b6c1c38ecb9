#pragma once

#include <functional>
#include <string>
#include <vector>

#include "pageserver/layer/run.h"

namespace baton::pageserver {

/// Writes sorted versions to new layer files, which stay pinned until they are uploaded. Its memory
/// does not grow with the input. Destruction before `finish` discards the files. Blocks.
class RunWriter {
 public:
  /// Receives each complete file and returns the layer for the run, such as its uploaded form.
  using LayerHandler = std::function<StatusOr<LayerPtr>(LayerPtr)>;

  RunWriter(DiskCache& cache, uint64_t max_layer_bytes, LayerHandler handle_layer);
  RunWriter(const RunWriter&) = delete;
  ~RunWriter();

  /// Keys ascend, and the LSNs of one key descend.
  Status add_version(const PageKey& key, const Version& version);

  /// Makes the next version start a new layer.
  Status cut_layer() { return file_ ? finish_layer() : OkStatus(); }

  /// Returns `run` with the written layers.
  StatusOr<RunPtr> finish(Run run);

 private:
  void start_layer(const PageKey& first_key);
  /// Finishes the block, and the layer if that is full.
  Status cut_block();
  Status finish_block();
  Status write_output();
  Status finish_layer();

  DiskCache& cache_;
  uint64_t max_layer_bytes_;
  LayerHandler handle_layer_;
  Run run_;

  /// The layer in progress, or null.
  FilePtr file_;
  proto::LayerInfo info_;
  std::vector<BlockEntry> blocks_;
  std::vector<uint64_t> key_hashes_;
  PageKey last_key_;
  Lsn last_lsn_;
  /// Both buffers only grow; the counts give their content.
  std::string block_;
  size_t block_bytes_ = 0;
  /// Where the entries of `last_key_` start in `block_`.
  size_t last_key_offset_ = 0;
  std::string output_;
  size_t output_bytes_ = 0;
  uint64_t written_bytes_ = 0;
};

}  // namespace baton::pageserver
