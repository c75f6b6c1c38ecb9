#pragma once

#include <memory>
#include <span>
#include <vector>

#include "pageserver/layer/file_cache.h"

namespace baton::pageserver {

/// A layer and its local copy. A reference keeps an obsolete local file from being removed.
struct Layer {
  Layer(proto::LayerInfo layer_info, FilePtr cached_file);

  [[nodiscard]] bool is_uploaded() const { return !info.object_key().empty(); }

  proto::LayerInfo info;
  PageKey first_key;
  PageKey last_key;
  FilePtr file;
};

using LayerPtr = std::shared_ptr<const Layer>;

/// The in-memory form of proto::RunInfo.
struct Run {
  static std::shared_ptr<const Run> decode(const proto::RunInfo& info, FileCache& cache);
  [[nodiscard]] proto::RunInfo encode() const;

  /// Returns the layers whose key range overlaps [`first_key`, `last_key`].
  [[nodiscard]] std::span<const LayerPtr> find_layers(const PageKey& first_key,
                                                      const PageKey& last_key) const;
  [[nodiscard]] uint64_t get_raw_bytes() const;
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

RunList decode_runs(const google::protobuf::RepeatedPtrField<proto::RunInfo>& runs, FileCache& cache);

/// Returns the runs that reads of the newest position need: the last base run and all later ones.
std::span<const RunPtr> get_current_runs(const RunList& runs);

}  // namespace baton::pageserver
