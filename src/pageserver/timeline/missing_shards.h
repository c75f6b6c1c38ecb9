#pragma once

#include "pageserver/context.h"
#include "rpc/client.h"

namespace baton::pageserver {

/// Creates the shards of `tenant` that an older copy of the bucket lacks, or only `shard`, by repeating the
/// split, the branch or the creation from the template. They then lack all WAL since that operation.
/// Returns DataLoss if the record has no usable origin. `client` belongs to the caller's event loop.
Task<Status> recreate_missing_shards(Context* context, rpc::Client* client, catalog::TenantPtr tenant,
                                     std::optional<ShardId> shard = std::nullopt);

}  // namespace baton::pageserver
