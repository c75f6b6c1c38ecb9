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
/// A name is never reused: a layer that is uploaded again belongs to a later generation.
std::string make_layer_key(const std::string& prefix, uint64_t generation, uint64_t layer_id);
/// Returns a handler that uploads each layer and then lets the cache evict it.
RunWriter::LayerHandler make_uploader(LayerStore& layers, std::string prefix, uint64_t generation);
/// Returns a handler that makes each layer durable on the local disk.
RunWriter::LayerHandler make_syncer(LayerStore& layers);
/// Templates are shared by all tenants and never deleted.
inline constexpr std::string_view kTemplatePrefix = "template-";
inline bool is_template_object(const std::string& key) { return key.starts_with(kTemplatePrefix); }

struct StoredManifest {
  proto::Manifest manifest;
  std::string etag;
};

StatusOr<StoredManifest> read_manifest(ObjectStore& objects, const std::string& prefix);
/// Returns NotFound unless the manifest is ACTIVE.
StatusOr<StoredManifest> read_active_manifest(ObjectStore& objects, const ShardKey& key);
/// Writes `manifest` with the next sequence number, if the stored one has `etag` or, without one, does
/// not exist. Otherwise FailedPrecondition. After any error the write may have happened.
StatusOr<StoredManifest> write_manifest(ObjectStore& objects, const std::string& prefix,
                                        proto::Manifest manifest, const std::optional<std::string>& etag);

/// Returns FailedPrecondition if the store performs a write whose condition is false, as some S3 servers do.
/// Overwrites the object `key`, which nothing deletes.
Status check_conditional_writes(ObjectStore& objects, const std::string& key);

/// Starts a new generation, which fences every earlier writer and its delayed requests. Returns
/// PermissionDenied if the manifest has a higher epoch than `owner_epoch`.
StatusOr<StoredManifest> acquire_manifest(ObjectStore& objects, const ShardKey& key, uint64_t owner_epoch);

/// Returns the layer objects that earlier generations uploaded and `manifest` does not mention.
StatusOr<std::vector<std::string>> list_orphaned_layers(ObjectStore& objects, const ShardKey& key,
                                                        const proto::Manifest& manifest);

/// Returns the object keys of the manifest's runs.
absl::flat_hash_set<std::string> get_layer_keys(const proto::Manifest& manifest);

/// Everything up to here is in the manifest's runs.
inline Lsn get_uploaded_lsn(const proto::Manifest& manifest) {
  return Lsn(manifest.runs().empty() ? 0 : manifest.runs().rbegin()->end_lsn());
}

}  // namespace baton::pageserver
