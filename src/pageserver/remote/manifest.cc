#include "pageserver/remote/manifest.h"

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "common/crypto.h"
#include "common/file.h"

namespace baton::pageserver {
namespace {

/// Checks what decode_runs and get_current_runs assert, so that one tenant's manifest cannot stop the
/// process.
Status check_runs(const proto::Manifest& manifest) {
  if (!manifest.runs().empty() && std::ranges::none_of(manifest.runs(), &proto::RunInfo::is_base))
    return absl::DataLossError("no run is a base run");
  for (const proto::RunInfo& run : manifest.runs()) {
    for (const proto::LayerInfo& layer : run.layers()) {
      if (layer.first_key().size() != sizeof(PageKey) || layer.last_key().size() != sizeof(PageKey) ||
          layer.index_offset() > layer.size_bytes()) {
        return make_error(StatusCode::kDataLoss, "layer {:016x} has an invalid key or index_offset",
                          layer.id());
      }
    }
  }
  return OkStatus();
}

}  // namespace

std::string to_string(const ShardKey& key) {
  return fmt::format("{}/shard-{}-{}", key.timeline, key.shard.index, key.shard.count);
}

std::optional<ShardKey> parse_shard_key(const std::string& text) {
  ShardKey key;
  const int field_count = std::sscanf(text.c_str(), "%16" SCNx64 "/shard-%" SCNu32 "-%" SCNu32,
                                      &key.timeline.value, &key.shard.index, &key.shard.count);
  return field_count == 3 ? std::optional(key) : std::nullopt;
}

std::string get_manifest_key(const std::string& prefix) { return prefix + "/manifest"; }

std::string make_layer_key(const std::string& prefix, uint64_t generation, uint64_t layer_id) {
  return fmt::format("{}/layer-{:08x}-{:016x}", prefix, generation, layer_id);
}

RunWriter::LayerHandler make_uploader(LayerStore& layers, std::string prefix, uint64_t generation) {
  return [&layers, prefix = std::move(prefix), generation](const LayerPtr& layer) {
    auto uploaded_layer = layers.upload(*layer, make_layer_key(prefix, generation, layer->info.id()));
    if (uploaded_layer.ok()) layer->file->is_pinned = false;
    return uploaded_layer;
  };
}

RunWriter::LayerHandler make_syncer(LayerStore& layers) {
  return [&layers](const LayerPtr& layer) -> StatusOr<LayerPtr> {
    RETURN_IF_ERROR(layers.sync_file(*layer));
    return layer;
  };
}

StatusOr<StoredManifest> read_manifest(ObjectStore& objects, const std::string& prefix) {
  ASSIGN_OR_RETURN(object_store::Object object, objects.get(get_manifest_key(prefix)));
  StoredManifest stored{.etag = std::move(object.etag)};
  RETURN_IF_ERROR(
      add_context(decode_stored_message(object.content, stored.manifest), get_manifest_key(prefix)));
  RETURN_IF_ERROR(add_context(check_runs(stored.manifest), get_manifest_key(prefix)));
  return stored;
}

StatusOr<StoredManifest> read_active_manifest(ObjectStore& objects, const ShardKey& key) {
  ASSIGN_OR_RETURN(StoredManifest stored, read_manifest(objects, to_string(key)));
  if (stored.manifest.state() != proto::Manifest::ACTIVE) {
    return make_error(StatusCode::kNotFound, "the manifest of {} has state={}", to_string(key),
                      proto::Manifest::State_Name(stored.manifest.state()));
  }
  if (stored.manifest.runs().empty())
    return make_error(StatusCode::kDataLoss, "the manifest of {} has no run", to_string(key));
  return stored;
}

StatusOr<StoredManifest> write_manifest(ObjectStore& objects, const std::string& prefix,
                                        proto::Manifest manifest, const std::optional<std::string>& etag) {
  manifest.set_sequence(manifest.sequence() + 1);
  manifest.set_nonce(generate_random_id());
  ASSIGN_OR_RETURN(std::string new_etag, objects.put_conditionally(get_manifest_key(prefix),
                                                                   encode_stored_message(manifest), etag));
  return StoredManifest{std::move(manifest), std::move(new_etag)};
}

Status check_conditional_writes(ObjectStore& objects, const std::string& key) {
  RETURN_IF_ERROR(objects.put(key, ""));
  for (const auto& etag : {std::optional<std::string>(), std::optional(fmt::format("\"{:032x}\"", 0))}) {
    Status status = objects.put_conditionally(key, std::to_string(generate_random_id()), etag).status();
    if (status.ok()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "object storage ignores the header {}, so it cannot fence page servers",
                        etag ? "If-Match" : "If-None-Match");
    }
    if (!absl::IsFailedPrecondition(status)) return status;
  }
  return OkStatus();
}

StatusOr<StoredManifest> acquire_manifest(ObjectStore& objects, const ShardKey& key, uint64_t owner_epoch) {
  ASSIGN_OR_RETURN(StoredManifest stored, read_active_manifest(objects, key));
  if (stored.manifest.owner_epoch() > owner_epoch) {
    return make_error(StatusCode::kPermissionDenied, "cannot acquire {} with owner_epoch={}: it has {}",
                      to_string(key), owner_epoch, stored.manifest.owner_epoch());
  }
  stored.manifest.set_owner_epoch(owner_epoch);
  stored.manifest.set_generation(stored.manifest.generation() + 1);
  return write_manifest(objects, to_string(key), std::move(stored.manifest), stored.etag);
}

StatusOr<std::vector<std::string>> list_orphaned_layers(ObjectStore& objects, const ShardKey& key,
                                                        const proto::Manifest& manifest) {
  ASSIGN_OR_RETURN(const auto listing, objects.list(to_string(key) + "/layer-"));
  absl::flat_hash_set<std::string> known_keys = get_layer_keys(manifest);
  for (const auto& object : manifest.unlinked_objects()) known_keys.insert(object.key());
  const std::string generation_start = make_layer_key(to_string(key), manifest.generation(), 0);
  std::vector<std::string> orphans;
  for (const auto& object : listing) {
    if (object.key < generation_start && !known_keys.contains(object.key)) orphans.push_back(object.key);
  }
  return orphans;
}

absl::flat_hash_set<std::string> get_layer_keys(const proto::Manifest& manifest) {
  absl::flat_hash_set<std::string> keys;
  for (const auto& run : manifest.runs()) {
    for (const auto& layer : run.layers()) keys.insert(layer.object_key());
  }
  return keys;
}

}  // namespace baton::pageserver
