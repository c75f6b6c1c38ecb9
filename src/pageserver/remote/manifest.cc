#include "pageserver/remote/manifest.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>

#include "common/crypto.h"
#include "common/file.h"
#include "common/postgres_version.h"
#include "pageserver/remote/generation_series.h"
#include "pageserver/remote/manifest_edit.h"

namespace baton::pageserver {
namespace {

constexpr const char* kRollbackPayload = "baton/manifest-rollback";
constexpr const char* kMissingSnapshotPayload = "baton/missing-snapshot";
/// One page of a listing. A later generation finds the rest.
constexpr size_t kMaxExpiredOrphanCount = 1000;

Status check_postgres_version(const proto::Manifest& manifest) {
  const uint32_t version = manifest.postgres_major_version() == 0 ? kUnrecordedPostgresMajorVersion
                                                                  : manifest.postgres_major_version();
  if (version == kPostgresMajorVersion) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "it holds data of PostgreSQL {}, but this build of Baton runs PostgreSQL {}", version,
                    kPostgresMajorVersion);
}

Status check_layers(const proto::RunInfo& run) {
  for (const proto::LayerInfo& layer : run.layers()) {
    if (layer.first_key().size() != sizeof(PageKey) || layer.last_key().size() != sizeof(PageKey) ||
        layer.index_offset() > layer.size_bytes()) {
      return make_error(StatusCode::kDataLoss, "layer {:016x} has an invalid key or index_offset",
                        layer.id());
    }
  }
  return OkStatus();
}

std::string make_object_key(const std::string& prefix, std::string_view kind, ObjectOrigin origin,
                            uint64_t id) {
  return fmt::format("{}/{}-{:016x}-{:08x}-{:016x}", prefix, kind, origin.lsn.value, origin.generation, id);
}

/// Lists the layers of `key` whose LSN is outside the history objects.
StatusOr<std::vector<object_store::ObjectInfo>> list_recent_layers(ObjectStore& objects, const ShardKey& key,
                                                                   const proto::Manifest& manifest) {
  const std::string prefix = to_string(key) + "/layer-";
  if (manifest.history().empty()) return objects.list(prefix);
  const Lsn end_lsn(manifest.history().rbegin()->end_lsn());
  ASSIGN_OR_RETURN(auto listing, objects.list(prefix, make_layer_key(to_string(key), {end_lsn + 1}, 0)));
  ASSIGN_OR_RETURN(const auto oldest_layers, objects.list(prefix, {}, kMaxExpiredOrphanCount));
  std::ranges::copy_if(oldest_layers, std::back_inserter(listing), [&](const auto& object) {
    return parse_object_origin(object.key).lsn.value < manifest.history(0).start_lsn();
  });
  return listing;
}

/// Leaves an edit's references unresolved.
StatusOr<StoredManifest> read_manifest_object(ObjectStore& objects, const std::string& prefix) {
  ASSIGN_OR_RETURN(object_store::Object object, objects.get(get_manifest_key(prefix)));
  StoredManifest stored{.etag = std::move(object.etag)};
  RETURN_IF_ERROR(
      add_context(decode_stored_message(object.content, stored.manifest), get_manifest_key(prefix)));
  RETURN_IF_ERROR(add_context(check_postgres_version(stored.manifest), get_manifest_key(prefix)));
  return stored;
}

StatusOr<ManifestSnapshotPtr> read_snapshot(ObjectStore& objects, const std::string& object_key,
                                            const ManifestSnapshotPtr& cached_snapshot) {
  if (object_key.empty()) return nullptr;
  if (cached_snapshot && cached_snapshot->get_object_key() == object_key) return cached_snapshot;
  ASSIGN_OR_RETURN(const object_store::Object object, objects.get(object_key));
  proto::LayerList content;
  RETURN_IF_ERROR(add_context(decode_stored_message(object.content, content), object_key));
  return std::make_shared<const ManifestSnapshot>(object_key, std::move(content));
}

Status make_missing_snapshot_error(const std::string& prefix, const std::string& snapshot_key,
                                   std::string_view detail = "") {
  Status status = make_error(
      StatusCode::kDataLoss,
      "{} needs {}, which is missing or damaged, as when the bucket was replaced by an incomplete copy{}",
      get_manifest_key(prefix), snapshot_key, detail);
  status.SetPayload(kMissingSnapshotPayload, absl::Cord());
  return status;
}

StatusOr<StoredManifest> read_manifest_and_snapshot(ObjectStore& objects, const std::string& prefix,
                                                    const ManifestSnapshotPtr& cached_snapshot) {
  std::string missing_key;
  while (true) {
    ASSIGN_OR_RETURN(StoredManifest stored, read_manifest_object(objects, prefix));
    const std::string& snapshot_key = stored.manifest.snapshot_key();
    auto snapshot = read_snapshot(objects, snapshot_key, cached_snapshot);
    if (absl::IsNotFound(snapshot.status()) || absl::IsDataLoss(snapshot.status())) {
      // The owner may have replaced and deleted the snapshot between the two requests.
      if (std::exchange(missing_key, snapshot_key) != snapshot_key) continue;
      return make_missing_snapshot_error(prefix, snapshot_key);
    }
    ASSIGN_OR_RETURN(stored.snapshot, std::move(snapshot));
    Status status = stored.snapshot ? stored.snapshot->expand_edit(stored.manifest) : OkStatus();
    status.Update(check_manifest(stored.manifest));
    RETURN_IF_ERROR(add_context(status, get_manifest_key(prefix)));
    return stored;
  }
}

/// Stores an edit as a whole manifest with the same content, without reading its snapshot.
Status rebuild_manifest(ObjectStore& objects, const std::string& prefix) {
  ASSIGN_OR_RETURN(StoredManifest stored, read_manifest_object(objects, prefix));
  const std::string snapshot_key = stored.manifest.snapshot_key();
  if (snapshot_key.empty()) return OkStatus();
  Status status = expand_edit_from_layers(objects, stored.manifest, MissingLayers::kFail);
  // A NotFound of a layer must not pass for a missing manifest.
  if (absl::IsDataLoss(status) || absl::IsNotFound(status)) {
    return make_missing_snapshot_error(prefix, snapshot_key,
                                       fmt::format(". It cannot be rebuilt: {}", status.message()));
  }
  RETURN_IF_ERROR(status);
  status = write_manifest(objects, prefix, std::move(stored.manifest), stored.etag).status();
  if (status.ok()) spdlog::warn("object storage lacked {}, which was rebuilt from its layers", snapshot_key);
  // Another reader was faster, or the owner has written a later manifest.
  return absl::IsFailedPrecondition(status) ? OkStatus() : status;
}

}  // namespace

Status check_runs(const RunInfoList& runs) {
  if (!runs.empty() && !runs[0].is_base()) return absl::DataLossError("the first run is not a base run");
  for (const proto::RunInfo& run : runs) RETURN_IF_ERROR(check_layers(run));
  return OkStatus();
}

Status check_manifest(const proto::Manifest& manifest) {
  RETURN_IF_ERROR(check_postgres_version(manifest));
  for (const proto::PendingRun& pending : manifest.pending_runs()) {
    if (pending.next_key().size() != sizeof(PageKey))
      return absl::DataLossError("a pending run has an invalid next_key");
    RETURN_IF_ERROR(check_layers(pending.run()));
  }
  return check_runs(manifest.runs());
}

ManifestVersion get_version(const proto::Manifest& manifest) {
  return {manifest.sequence(), manifest.nonce(), get_uploaded_lsn(manifest)};
}

Status check_not_rolled_back(const ShardKey& key, ManifestVersion known, const proto::Manifest& stored) {
  const bool is_later = stored.sequence() > known.sequence && get_uploaded_lsn(stored) >= known.uploaded_lsn;
  if (is_later || (stored.sequence() == known.sequence && stored.nonce() == known.nonce)) return OkStatus();
  Status status = make_error(
      StatusCode::kDataLoss,
      "object storage was replaced by an older copy: the manifest of {} had sequence={} and lsn={}, and now "
      "{}",
      to_string(key), known.sequence, known.uploaded_lsn,
      stored.runs().empty()
          ? "is missing"
          : fmt::format("has sequence={} and lsn={}", stored.sequence(), get_uploaded_lsn(stored)));
  status.SetPayload(kRollbackPayload, absl::Cord());
  return status;
}

bool is_rollback(const Status& status) { return status.GetPayload(kRollbackPayload).has_value(); }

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

std::string make_layer_key(const std::string& prefix, ObjectOrigin origin, uint64_t layer_id) {
  return make_object_key(prefix, "layer", origin, layer_id);
}

std::string make_history_key(const std::string& prefix, ObjectOrigin origin, uint64_t id) {
  return make_object_key(prefix, "history", origin, id);
}

bool is_history_key(const std::string& key) { return key.find("/history-") != std::string::npos; }

ObjectOrigin parse_object_origin(const std::string& key) {
  ObjectOrigin origin;
  const int field_count = std::sscanf(key.c_str() + (key.rfind('/') + 1), "%*[a-z]-%16" SCNx64 "-%" SCNx64,
                                      &origin.lsn.value, &origin.generation);
  return field_count == 2 ? origin : ObjectOrigin();
}

RunWriter::LayerHandler make_uploader(LayerStore& layers, std::string prefix, ObjectOrigin origin,
                                      uint64_t rate_bytes) {
  return [&layers, prefix = std::move(prefix), origin, rate_bytes](const LayerPtr& layer) {
    auto uploaded_layer = layers.upload(*layer, make_layer_key(prefix, origin, layer->info.id()), rate_bytes);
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

StatusOr<StoredManifest> read_manifest(ObjectStore& objects, const std::string& prefix,
                                       const ManifestSnapshotPtr& cached_snapshot) {
  StatusOr<StoredManifest> stored = read_manifest_and_snapshot(objects, prefix, cached_snapshot);
  if (!is_snapshot_missing(stored.status())) return stored;
  RETURN_IF_ERROR(rebuild_manifest(objects, prefix));
  return read_manifest_and_snapshot(objects, prefix, nullptr);
}

bool is_snapshot_missing(const Status& status) {
  return status.GetPayload(kMissingSnapshotPayload).has_value();
}

StatusOr<StoredManifest> read_manifest_or_header(ObjectStore& objects, const std::string& prefix) {
  ASSIGN_OR_RETURN(StoredManifest header, read_manifest_object(objects, prefix));
  if (header.manifest.snapshot_key().empty()) {
    RETURN_IF_ERROR(add_context(check_manifest(header.manifest), get_manifest_key(prefix)));
    return header;
  }
  StatusOr<StoredManifest> stored = read_manifest_and_snapshot(objects, prefix, nullptr);
  if (!is_snapshot_missing(stored.status())) return stored;
  // If `header` is older than the incomplete manifest, no write with its ETag succeeds.
  header.manifest.clear_runs();
  header.manifest.clear_pending_runs();
  take_references(header.manifest);
  return header;
}

StatusOr<StoredManifest> read_incomplete_manifest(ObjectStore& objects, const std::string& prefix) {
  ASSIGN_OR_RETURN(StoredManifest stored, read_manifest_object(objects, prefix));
  if (stored.manifest.state() != proto::Manifest::ACTIVE || stored.manifest.snapshot_key().empty())
    return make_error(StatusCode::kUnavailable, "{} has just been replaced", get_manifest_key(prefix));
  RETURN_IF_ERROR(expand_edit_from_layers(objects, stored.manifest, MissingLayers::kSkip));
  return stored;
}

StatusOr<StoredManifest> read_active_manifest(ObjectStore& objects, const ShardKey& key,
                                              ManifestVersion known,
                                              const ManifestSnapshotPtr& cached_snapshot) {
  // A page server that knows the manifest repairs it without reading every layer.
  const auto read = known.sequence == 0 ? read_manifest : read_manifest_and_snapshot;
  StatusOr<StoredManifest> result = read(objects, to_string(key), cached_snapshot);
  if (absl::IsNotFound(result.status())) RETURN_IF_ERROR(check_not_rolled_back(key, known, {}));
  if (Status status = result.status(); known.sequence != 0 && is_snapshot_missing(status)) {
    status.SetPayload(kRollbackPayload, absl::Cord());
    return status;
  }
  ASSIGN_OR_RETURN(StoredManifest stored, std::move(result));
  if (known.sequence != 0 &&
      (stored.manifest.state() != proto::Manifest::DELETED || stored.manifest.is_creation_aborted()))
    RETURN_IF_ERROR(check_not_rolled_back(key, known, stored.manifest));
  if (stored.manifest.state() != proto::Manifest::ACTIVE) {
    return make_error(StatusCode::kNotFound, "the manifest of {} has state={}", to_string(key),
                      proto::Manifest::State_Name(stored.manifest.state()));
  }
  if (stored.manifest.runs().empty())
    return make_error(StatusCode::kDataLoss, "the manifest of {} has no run", to_string(key));
  return stored;
}

StatusOr<StoredManifest> write_manifest(ObjectStore& objects, const std::string& prefix,
                                        proto::Manifest manifest, const std::optional<std::string>& etag,
                                        ManifestSnapshotPtr snapshot) {
  manifest.set_sequence(manifest.sequence() + 1);
  manifest.set_postgres_major_version(kPostgresMajorVersion);
  manifest.set_nonce(generate_random_id());
  manifest.set_snapshot_key(snapshot ? snapshot->get_object_key() : "");
  const std::string content =
      snapshot ? encode_stored_message(snapshot->make_edit(manifest)) : encode_stored_message(manifest);
  ASSIGN_OR_RETURN(std::string new_etag, objects.put_conditionally(get_manifest_key(prefix), content, etag));
  return StoredManifest{std::move(manifest), std::move(new_etag), std::move(snapshot)};
}

StatusOr<StoredManifest> commit_manifest(ObjectStore& objects, const ShardKey& key, proto::Manifest manifest,
                                         const StoredManifest& previous, size_t max_edit_layer_count,
                                         int64_t now_us) {
  ManifestSnapshotPtr snapshot = previous.snapshot;
  if (count_listed_layers(manifest) <= max_edit_layer_count) {
    snapshot = nullptr;
  } else if (!snapshot || count_listed_layers(snapshot->make_edit(manifest)) > max_edit_layer_count) {
    const std::string object_key =
        make_object_key(to_string(key), "snapshot", {get_uploaded_lsn(manifest), manifest.generation()},
                        generate_random_id());
    proto::LayerList content = ManifestSnapshot::list_layers(manifest);
    RETURN_IF_ERROR(objects.put(object_key, encode_stored_message(content)));
    snapshot = std::make_shared<const ManifestSnapshot>(object_key, std::move(content));
  }
  if (previous.snapshot && snapshot != previous.snapshot)
    unlink_object(manifest, previous.snapshot->get_object_key(), now_us);
  return write_manifest(objects, to_string(key), std::move(manifest), previous.etag, std::move(snapshot));
}

StatusOr<StoredManifest> acquire_manifest(ObjectStore& objects, const ShardKey& key, uint64_t owner_epoch,
                                          ManifestVersion known) {
  ASSIGN_OR_RETURN(StoredManifest stored, read_active_manifest(objects, key, known));
  if (stored.manifest.owner_epoch() > owner_epoch) {
    return make_error(StatusCode::kPermissionDenied, "cannot acquire {} with owner_epoch={}: it has {}",
                      to_string(key), owner_epoch, stored.manifest.owner_epoch());
  }
  stored.manifest.set_owner_epoch(owner_epoch);
  stored.manifest.set_generation(stored.manifest.generation() + 1);
  return write_manifest(objects, to_string(key), std::move(stored.manifest), stored.etag, stored.snapshot);
}

StatusOr<uint64_t> find_new_generation_series(ObjectStore& objects, const ShardKey& key) {
  ASSIGN_OR_RETURN(const auto listing, objects.list(to_string(key) + "/layer-"));
  uint64_t max_generation = 0;
  for (const auto& object : listing)
    max_generation = std::max(max_generation, parse_object_origin(object.key).generation);
  return get_next_series_start(max_generation);
}

StatusOr<std::vector<std::string>> list_orphaned_objects(ObjectStore& objects, const ShardKey& key,
                                                         const proto::Manifest& manifest) {
  ASSIGN_OR_RETURN(auto listing, list_recent_layers(objects, key, manifest));
  for (const char* prefix : {"/history-", "/snapshot-"}) {
    ASSIGN_OR_RETURN(const auto other_objects, objects.list(to_string(key) + prefix));
    listing.insert(listing.end(), other_objects.begin(), other_objects.end());
  }
  absl::flat_hash_set<std::string> known_keys = get_object_keys(manifest);
  for (const auto& object : manifest.unlinked_objects()) known_keys.insert(object.key());
  const uint64_t first_generation = get_series_start(manifest.generation());
  std::vector<std::string> orphans;
  for (const auto& object : listing) {
    const uint64_t generation = parse_object_origin(object.key).generation;
    if (generation >= first_generation && generation < manifest.generation() &&
        !known_keys.contains(object.key))
      orphans.push_back(object.key);
  }
  return orphans;
}

absl::flat_hash_set<std::string> get_layer_keys(const RunInfoList& runs) {
  absl::flat_hash_set<std::string> keys;
  for (const auto& run : runs) {
    for (const auto& layer : run.layers()) keys.insert(layer.object_key());
  }
  return keys;
}

absl::flat_hash_set<std::string> get_object_keys(const proto::Manifest& manifest) {
  absl::flat_hash_set<std::string> keys = get_layer_keys(manifest.runs());
  if (!manifest.snapshot_key().empty()) keys.insert(manifest.snapshot_key());
  for (const auto& info : manifest.history()) keys.insert(info.object_key());
  for (const auto& pending : manifest.pending_runs()) {
    for (const auto& layer : pending.run().layers()) keys.insert(layer.object_key());
  }
  return keys;
}

}  // namespace baton::pageserver
