#pragma once

#include "pageserver/timeline/timeline.h"

/// After an unnoticed rollback of the bucket, a page server that loses a shard to a move or a split may have
/// the only copy of its layers. It keeps their files until object storage covers them or the timeline is
/// PURGED.
namespace baton::pageserver {

/// Removes the local state file of `key`, and retains the files of `state` as described above. An empty
/// `state` selects the one in that file. Runs on the event loop of `client`.
void discard_shard(Context& context, rpc::Client& client, const ShardKey& key, proto::LocalTimeline state);

/// Resumes the work of discard_shard that an earlier process left, and adds the retained `layer_ids`.
Status resume_discarded_shards(Context& context, rpc::Client& client,
                               absl::flat_hash_set<uint64_t>& layer_ids);

}  // namespace baton::pageserver
