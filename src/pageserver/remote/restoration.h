#pragma once

#include "pageserver/remote/manifest.h"
#include "protocol/catalog.pb.h"

namespace baton::pageserver {

/// Repairs shard `key` after its objects were replaced by an older copy. `known` is the newest manifest that
/// this node had seen. Layers that the stored manifest lacks are uploaded from the disk cache under new
/// names, and one conditional write commits them, so any page server may call it at any time. The stored
/// manifest's runs remain as history. Without a stored manifest, uncached layers that a relative lists stay
/// in use.
///
/// Returns the manifest to adopt, or DataLoss if a current layer is in neither place. The caller has
/// verified that the shard has not been deleted. Blocks.
StatusOr<proto::Manifest> restore_manifest(LayerStore& layers, const ShardKey& key, proto::Manifest known);

/// Checks that the current and pending layers of the stored manifest of `key` exist, which a copy of a bucket
/// in use does not ensure. Uploads those that do not from the disk cache, and returns DataLoss if that lacks
/// one. Blocks.
Status restore_missing_layers(LayerStore& layers, const ShardKey& key);

/// Creates the manifests of the shards of `tenant` again if the bucket is a copy from before their split, and
/// then deletes the ancestors that the catalog has retired. Does nothing if no ancestor exists. Blocks.
Status restore_split_shards(ObjectStore& objects, const proto::TenantRecord& tenant);

}  // namespace baton::pageserver
