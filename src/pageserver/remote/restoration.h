#pragma once

#include "pageserver/remote/family.h"
#include "protocol/catalog.pb.h"

namespace baton::pageserver {

/// Repairs shard `key` after its objects were replaced by an older copy. `known` is the newest manifest that
/// this node had seen. Layers that the stored manifest lacks are uploaded from LayerCopies under new
/// names, and one conditional write commits them, so any page server may call it at any time. The stored
/// manifest's runs remain as history where no intact runs of `known` replace them. Without a stored manifest,
/// uncached layers that a relative lists stay in use.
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

/// Uploads the missing layers of all runs and history objects of the stored manifest of `key`. Returns
/// DataLoss if a retained position needs one that has no copy, and the archived WAL cannot replace it.
/// Blocks.
Status restore_history_layers(LayerStore& layers, const ShardKey& key);

/// Appends the last position at which a branch of `key` is readable to the DataLoss `error`, in the form that
/// flush_tenant compares between shards. Blocks.
Status add_intact_position(ObjectStore& objects, const ShardKey& key, const Status& error);

/// Returns the advice for a shard whose WAL from `lsn` is lost, and whose timeline starts at `start_lsn`.
std::string_view get_lost_wal_advice(Lsn lsn, Lsn start_lsn);

/// Returns false if the manifest of `key` is missing or has another state. Blocks.
StatusOr<bool> has_active_manifest(ObjectStore& objects, const ShardKey& key);

/// Creates the manifests of the shards of `tenant` again if the bucket is a copy from before their split, and
/// then deletes the ancestors that the catalog has retired. Returns the shards that have neither a manifest
/// nor an ancestor. Blocks.
StatusOr<std::vector<ShardKey>> restore_split_shards(ObjectStore& objects, const MemberCheck& check_members,
                                                     const proto::TenantRecord& tenant);

}  // namespace baton::pageserver
