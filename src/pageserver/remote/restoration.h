#pragma once

#include "pageserver/remote/manifest.h"
#include "protocol/catalog.pb.h"

namespace baton::pageserver {

/// Repairs shard `key` after its objects were replaced by an older copy. `known` is the newest manifest that
/// this node had seen. Layers that the stored manifest lacks are uploaded from LayerCopies under new
/// names, and one conditional write commits them, so any page server may call it at any time. The stored
/// manifest's runs remain as history. Without a stored manifest, uncached layers that a relative lists stay
/// in use.
///
/// Returns the manifest to adopt, or DataLoss if a current layer has no copy. The caller has
/// verified that the shard has not been deleted. Blocks.
StatusOr<proto::Manifest> restore_manifest(LayerStore& layers, const ShardKey& key, proto::Manifest known);

/// After restore_manifest has returned DataLoss, uploads the current layers of `known` that only the disk
/// cache has. The shard's other page server may have the rest. They later become orphans. Blocks.
Status upload_cached_layers(LayerStore& layers, const ShardKey& key, proto::Manifest known);

/// For a shard whose WAL from `lsn` is lost: copies the result of find_shared_runs if that ends later.
/// Returns whether the stored manifest then ends after `lsn`. Blocks.
StatusOr<bool> restore_shared_runs(LayerStore& layers, const ShardKey& key, Lsn lsn);

/// Checks that the member object and the current and pending layers of the stored manifest of `key` exist,
/// which a copy of a bucket in use does not ensure. Uploads those that do not, and returns DataLoss if a
/// layer has no copy. Blocks.
Status restore_missing_layers(LayerStore& layers, const ShardKey& key);

/// Creates the manifests of the shards of `tenant` again if the bucket is a copy from before their split, and
/// then deletes the ancestors that the catalog has retired. Does nothing if no ancestor exists. Blocks.
Status restore_split_shards(ObjectStore& objects, const proto::TenantRecord& tenant);

}  // namespace baton::pageserver
