#pragma once

#include <memory>
#include <span>
#include <vector>

#include "pageserver/layer/disk_cache.h"

namespace baton::pageserver {

/// `bytes` has the size of a PageKey.
PageKey decode_key(const std::string& bytes);

/// A layer and its local copy. A reference keeps an obsolete local file from being removed.
struct Layer {
  Layer(proto::LayerInfo layer_info, FilePtr cached_file);

  [[nodiscard]] bool is_uploaded() const { return !info.object_key().empty(); }
  /// A bulk layer holds a range of pages that are newly filled or have hardly changed. It overlaps its run's
  /// merged layers, and compaction passes it on without rewriting it.
  [[nodiscard]] bool is_bulk() const { return info.bulk_end_lsn() != 0; }

  proto::LayerInfo info;
  PageKey first_key;
  PageKey last_key;
  FilePtr file;
};

using LayerPtr = std::shared_ptr<const Layer>;
using LayerSpan = std::span<const LayerPtr>;

LayerPtr make_bulk_layer(Layer layer, Lsn start_lsn, Lsn end_lsn);
uint64_t sum_raw_bytes(LayerSpan layers);
/// Returns those of `layers`, which are in key order, whose key range overlaps [`first_key`, `last_key`].
LayerSpan find_layers(LayerSpan layers, const PageKey& first_key, const PageKey& last_key);
inline LayerSpan find_layers(LayerSpan layers, const PageKey& key) { return find_layers(layers, key, key); }

/// The in-memory form of proto::RunInfo.
struct Run {
  static std::shared_ptr<const Run> decode(const proto::RunInfo& info, DiskCache& cache);
  [[nodiscard]] proto::RunInfo encode() const;

  /// Both are in key order.
  [[nodiscard]] LayerSpan get_bulk_layers() const;
  [[nodiscard]] LayerSpan get_merged_layers() const {
    return LayerSpan(layers).first(layers.size() - get_bulk_layers().size());
  }
  /// Returns the run without its versions up to `lsn`. Its bulk layers' LSN ranges lie within its own.
  [[nodiscard]] Run clip(Lsn lsn) const;
  [[nodiscard]] uint64_t get_raw_bytes() const { return sum_raw_bytes(layers); }
  /// Returns whether a read at `lsn` consults this run, unless a newer base run ends the search.
  [[nodiscard]] bool is_visible_at(Lsn lsn) const { return is_base ? end_lsn <= lsn : start_lsn < lsn; }
  /// Returns whether a version at `lsn` in this run's files belongs to the run.
  [[nodiscard]] bool contains(Lsn lsn) const { return lsn <= end_lsn && (is_base || lsn > start_lsn); }
  /// Lets the cache remove the local files that no shard uses.
  void discard_files() const;

  Lsn start_lsn;
  Lsn end_lsn;
  bool is_base = false;
  uint64_t logical_bytes = 0;
  std::vector<LayerPtr> layers;
};

using RunPtr = std::shared_ptr<const Run>;
/// Oldest first. The first is a base run, and each other run starts where the previous one ends.
using RunList = std::vector<RunPtr>;

using RunInfoList = google::protobuf::RepeatedPtrField<proto::RunInfo>;

RunList decode_runs(const RunInfoList& runs, DiskCache& cache);

/// Returns the runs that reads of the newest position need: the last base run and all later ones.
std::span<const RunPtr> get_current_runs(const RunList& runs);

}  // namespace baton::pageserver
