#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/page_key.h"
#include "object_store/object_store.h"
#include "pageserver/layer/layer_store.h"
#include "pageserver/layer/run_writer.h"
#include "pageserver/remote/manifest_snapshot.h"
#include "protocol/manifest.pb.h"

/// The names of a timeline shard's objects, and fenced access to its manifest. The functions that take
/// an ObjectStore block.
namespace baton::pageserver {

using object_store::ObjectStore;

struct ShardKey {
  TimelineId timeline;
  ShardId shard;

  friend auto operator<=>(const ShardKey&, const ShardKey&) = default;
  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const ShardKey& key) {
    return Hash::combine(std::move(hash), key.timeline, key.shard.index, key.shard.count);
  }
};

/// Formats as <timeline>/shard-<index>-<count>, the prefix of the shard's objects.
std::string to_string(const ShardKey& key);
/// Parses the start of `text`.
std::optional<ShardKey> parse_shard_key(const std::string& text);

std::string get_manifest_key(const std::string& prefix);

/// The part of an object's name that lets searches skip it: the end of the run or history that it was written
/// for, and the writer's generation.
struct ObjectOrigin {
  Lsn lsn;
  uint64_t generation = 0;
};

/// A name is never reused: a layer that is uploaded again belongs to a later generation.
std::string make_layer_key(const std::string& prefix, ObjectOrigin origin, uint64_t layer_id);
std::string make_history_key(const std::string& prefix, ObjectOrigin origin, uint64_t id);
bool is_history_key(const std::string& key);
/// Returns zeros for a key of another form.
ObjectOrigin parse_object_origin(const std::string& key);

/// Returns a handler that uploads each layer and then lets the cache evict it.
RunWriter::LayerHandler make_uploader(LayerStore& layers, std::string prefix, ObjectOrigin origin,
                                      uint64_t rate_bytes = 0);
/// Returns a handler that makes each layer durable on the local disk.
RunWriter::LayerHandler make_syncer(LayerStore& layers);
/// Templates are shared by all tenants and never deleted.
inline constexpr std::string_view kTemplatePrefix = "template-";
inline bool is_template_object(const std::string& key) { return key.starts_with(kTemplatePrefix); }

struct StoredManifest {
  proto::Manifest manifest;
  std::string etag;
  /// Null if the manifest is stored whole.
  ManifestSnapshotPtr snapshot;
};

/// What a later manifest of the same shard cannot be below.
struct ManifestVersion {
  uint64_t sequence = 0;
  uint64_t nonce = 0;
  Lsn uploaded_lsn;
};

ManifestVersion get_version(const proto::Manifest& manifest);
/// Returns an error for which is_rollback holds if `stored`, which was read after `known`, does not descend
/// from it. An empty `stored` stands for a missing manifest.
Status check_not_rolled_back(const ShardKey& key, ManifestVersion known, const proto::Manifest& stored);
bool is_rollback(const Status& status);

/// Checks what decode_runs and get_current_runs assert, so that one tenant's objects cannot stop the process.
Status check_runs(const RunInfoList& runs);
/// Also returns FailedPrecondition for another major version of PostgreSQL.
Status check_manifest(const proto::Manifest& manifest);

/// `cached_snapshot` saves a request if the manifest still refers to it. If another snapshot is missing, the
/// manifest is rebuilt from its layers and stored whole. If one of those is missing too, the result is an
/// error for which is_snapshot_missing holds.
StatusOr<StoredManifest> read_manifest(ObjectStore& objects, const std::string& prefix,
                                       const ManifestSnapshotPtr& cached_snapshot = nullptr);
bool is_snapshot_missing(const Status& status);
/// Like read_manifest, but rebuilds nothing: returns a manifest whose snapshot is missing without its runs.
StatusOr<StoredManifest> read_manifest_or_header(ObjectStore& objects, const std::string& prefix);
/// For a manifest whose snapshot cannot be rebuilt. Its missing layers are outlines, so check_manifest has
/// not passed, and the result must not be stored.
StatusOr<StoredManifest> read_incomplete_manifest(ObjectStore& objects, const std::string& prefix);
/// Returns NotFound unless the manifest is ACTIVE, or the error of check_not_rolled_back. With `known`, a
/// missing snapshot is a rollback too.
StatusOr<StoredManifest> read_active_manifest(ObjectStore& objects, const ShardKey& key,
                                              ManifestVersion known = {},
                                              const ManifestSnapshotPtr& cached_snapshot = nullptr);
/// Writes `manifest` with the next sequence number, if the stored one has `etag` or, without one, does
/// not exist. Otherwise FailedPrecondition. After any error the write may have happened. With `snapshot` it
/// is stored as an edit.
StatusOr<StoredManifest> write_manifest(ObjectStore& objects, const std::string& prefix,
                                        proto::Manifest manifest, const std::optional<std::string>& etag,
                                        ManifestSnapshotPtr snapshot = nullptr);
/// The owner's write_manifest after `previous`. If the edit would list more than `max_edit_layer_count`
/// layers, it uploads a new snapshot first, and unlinks the previous one.
StatusOr<StoredManifest> commit_manifest(ObjectStore& objects, const ShardKey& key, proto::Manifest manifest,
                                         const StoredManifest& previous, size_t max_edit_layer_count,
                                         int64_t now_us);

/// Starts a new generation, which fences every earlier writer and its delayed requests. Returns
/// PermissionDenied if the manifest has a higher epoch than `owner_epoch`.
StatusOr<StoredManifest> acquire_manifest(ObjectStore& objects, const ShardKey& key, uint64_t owner_epoch,
                                          ManifestVersion known = {});

/// Returns the first generation of an unused series, for a manifest that replaces a missing one. That one can
/// still return, so its objects must not count as orphans.
StatusOr<uint64_t> find_new_generation_series(ObjectStore& objects, const ShardKey& key);

/// Returns objects that earlier generations of its series uploaded and `manifest` does not mention. It skips
/// the positions of the history objects, so its cost does not grow with them; orphans there are found after
/// their expiry.
StatusOr<std::vector<std::string>> list_orphaned_objects(ObjectStore& objects, const ShardKey& key,
                                                         const proto::Manifest& manifest);

absl::flat_hash_set<std::string> get_layer_keys(const RunInfoList& runs);
/// Returns the keys of the manifest's layers, pending layers, snapshot and history objects, but not of the
/// layers that those list.
absl::flat_hash_set<std::string> get_object_keys(const proto::Manifest& manifest);

/// Everything up to here is in the manifest's runs.
inline Lsn get_uploaded_lsn(const proto::Manifest& manifest) {
  return Lsn(manifest.runs().empty() ? 0 : manifest.runs().rbegin()->end_lsn());
}

}  // namespace baton::pageserver
