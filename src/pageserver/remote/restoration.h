#pragma once

#include "pageserver/remote/manifest.h"

namespace baton::pageserver {

/// Repairs shard `key` after its objects were replaced by an older copy. `known` is the newest manifest that
/// this node had seen. Layers that the stored manifest lacks are uploaded from the disk cache under new
/// names, and one conditional write commits them, so any page server may call it at any time. The stored
/// manifest's runs remain as history.
///
/// Returns the manifest to adopt, or DataLoss if a current layer is in neither place. The caller has
/// verified that the shard has not been deleted. Blocks.
StatusOr<proto::Manifest> restore_manifest(LayerStore& layers, const ShardKey& key,
                                           const proto::Manifest& known);

}  // namespace baton::pageserver
