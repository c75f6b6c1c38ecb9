#pragma once

#include <map>
#include <set>

#include "pageserver/remote/manifest.h"
#include "pageserver/store/memtable.h"

/// Finds what has survived of a shard's lost objects. All functions that use a store block.
namespace baton::pageserver {

/// Changes the object key, and keeps the first one in `original_key`.
void rename_layer(proto::LayerInfo& info, const std::string& object_key);

/// A layer lacks the pages that its writer did not store.
bool has_all_pages(const proto::LayerInfo& info, ShardId shard);

/// Like make_syncer, and sets `covers_all_shards`. `memtable` is frozen, and was filled from WAL.
RunWriter::LayerHandler make_seal_handler(LayerStore& layers, const Memtable& memtable);

/// Returns the shard that wrote `run`, or nullopt for a run of the template or without layers.
std::optional<ShardKey> find_run_writer(const proto::RunInfo& run);

/// Returns the longest chain of runs, from a base run on, that a member of `family` lists and that is also
/// the content of shard `key`. It ends at a branch point, or with the last run before the first change after
/// a split that only `key` stores. May be empty.
StatusOr<RunInfoList> find_shared_runs(ObjectStore& objects, TimelineId family, const ShardKey& key);

/// The copies of the layers of shard `key`: files in the disk cache, and objects with the same layer id, such
/// as those that a relative or the shard's other page server has uploaded again. Nothing keeps those objects
/// from being deleted, so they are copied, never listed.
class LayerCopies {
 public:
  LayerCopies(LayerStore& layers, TimelineId family, const ShardKey& key)
      : layers_(layers), family_(family), key_(key) {}

  [[nodiscard]] bool is_cached(const proto::LayerInfo& info) const;
  StatusOr<std::vector<std::string>> find_object_keys(const proto::LayerInfo& info);
  /// Stores the layer as `object_key`. Returns DataLoss if it has no intact copy.
  Status upload_layer(const proto::LayerInfo& info, const std::string& object_key);

 private:
  [[nodiscard]] Layer get_cached_layer(const proto::LayerInfo& info) const;

  LayerStore& layers_;
  TimelineId family_;
  ShardKey key_;
  std::optional<std::map<uint64_t, std::set<std::string>>> member_keys_by_id_;
  std::set<std::string> listed_prefixes_;
  /// By the last part of the key, which is the layer id.
  std::map<std::string, std::vector<std::string>> existing_keys_;
};

}  // namespace baton::pageserver
