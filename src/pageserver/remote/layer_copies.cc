#include "pageserver/remote/layer_copies.h"

#include <algorithm>

#include "pageserver/remote/family.h"

namespace baton::pageserver {
namespace {

const std::string& get_original_key(const proto::LayerInfo& info) {
  return info.original_key().empty() ? info.object_key() : info.original_key();
}

/// Whether the state at the end of `run` is a state of `timeline`. A repair by version 0.1.0 recorded no
/// original_key, so a key proves that only up to its LSN.
bool ends_in_timeline(const proto::RunInfo& run, TimelineId timeline) {
  const std::optional<ShardKey> writer = find_run_writer(run);
  return writer && writer->timeline == timeline &&
         run.end_lsn() <= parse_object_origin(get_original_key(run.layers(0))).lsn.value;
}

}  // namespace

void rename_layer(proto::LayerInfo& info, const std::string& object_key) {
  if (object_key == info.object_key()) return;
  if (info.original_key().empty()) info.set_original_key(info.object_key());
  info.set_object_key(object_key);
}

bool has_all_pages(const proto::LayerInfo& info, ShardId shard) {
  if (info.covers_all_shards() || is_template_object(get_original_key(info))) return true;
  const std::optional<ShardKey> writer = parse_shard_key(get_original_key(info));
  return writer && writer->shard.count != 0 && writer->shard.count <= shard.count &&
         shard.index % writer->shard.count == writer->shard.index;
}

RunWriter::LayerHandler make_seal_handler(LayerStore& layers, const Memtable& memtable) {
  return [&layers, covers_all_shards = !memtable.has_ignored_version()](const LayerPtr& layer) {
    const auto marked_layer = std::make_shared<Layer>(*layer);
    marked_layer->info.set_covers_all_shards(covers_all_shards);
    return make_syncer(layers)(marked_layer);
  };
}

std::optional<ShardKey> find_run_writer(const proto::RunInfo& run) {
  // Bulk layers come last, and may be those of a merge's inputs.
  if (run.layers().empty() || run.layers(0).bulk_end_lsn() != 0) return std::nullopt;
  return parse_shard_key(get_original_key(run.layers(0)));
}

StatusOr<RunInfoList> find_shared_runs(ObjectStore& objects, TimelineId family, const ShardKey& key) {
  ASSIGN_OR_RETURN(const std::vector<proto::Manifest> manifests, read_active_manifests(objects, family));
  RunInfoList shared_runs;
  uint64_t shared_lsn = 0;
  for (const proto::Manifest& manifest : manifests) {
    const RunInfoList& runs = manifest.runs();
    auto base_run = runs.end();
    for (auto run = runs.begin(); run != runs.end(); ++run) {
      if (run->is_base()) base_run = run;
      if (!std::ranges::all_of(run->layers(),
                               [&](const auto& info) { return has_all_pages(info, key.shard); }))
        base_run = runs.end();
      if (base_run == runs.end() || run->end_lsn() <= shared_lsn || !ends_in_timeline(*run, key.timeline))
        continue;
      shared_lsn = run->end_lsn();
      shared_runs.Assign(base_run, run + 1);
    }
  }
  return shared_runs;
}

Layer LayerCopies::get_cached_layer(const proto::LayerInfo& info) const {
  return {info, layers_.get_cache().get_file(info.id())};
}

bool LayerCopies::is_cached(const proto::LayerInfo& info) const {
  return LayerStore::is_downloaded(get_cached_layer(info));
}

StatusOr<std::vector<std::string>> LayerCopies::find_object_keys(const proto::LayerInfo& info) {
  const auto get_id_suffix = [](const std::string& key) { return key.substr(key.rfind('-') + 1); };
  if (!member_keys_by_id_) {
    ASSIGN_OR_RETURN(member_keys_by_id_, list_layer_keys_by_id(layers_.get_objects(), family_));
  }
  std::set<std::string> neighbor_keys = (*member_keys_by_id_)[info.id()];
  neighbor_keys.insert({info.object_key(), get_manifest_key(to_string(key_))});
  for (const std::string& neighbor_key : neighbor_keys) {
    const std::string prefix = neighbor_key.substr(0, neighbor_key.rfind('/')) + "/layer-";
    if (listed_prefixes_.contains(prefix)) continue;
    ASSIGN_OR_RETURN(const auto listing, layers_.get_objects().list(prefix));
    for (const auto& object : listing) existing_keys_[get_id_suffix(object.key)].push_back(object.key);
    listed_prefixes_.insert(prefix);
  }
  return existing_keys_[get_id_suffix(info.object_key())];
}

Status LayerCopies::upload_layer(const proto::LayerInfo& info, const std::string& object_key) {
  if (is_cached(info)) {
    Status status = layers_.upload(get_cached_layer(info), object_key).status();
    if (!is_local_layer_lost(status)) return status;
  }
  ASSIGN_OR_RETURN(std::vector<std::string> source_keys, find_object_keys(info));
  // No listing has a layer that is still read from the bucket of a restoration.
  source_keys.push_back(info.object_key());
  for (const std::string& source_key : source_keys) {
    const StatusOr<object_store::Object> object = layers_.get_objects().get(source_key);
    if (absl::IsNotFound(object.status()) || absl::IsDataLoss(object.status())) continue;
    RETURN_IF_ERROR(object.status());
    if (verify_layer(info, object->content).ok())
      return layers_.get_objects().put(object_key, object->content);
  }
  return make_error(StatusCode::kDataLoss, "layer {} has no intact copy", info.object_key());
}

}  // namespace baton::pageserver
