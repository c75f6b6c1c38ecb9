#pragma once

#include "pageserver/timeline/timeline.h"
#include "protocol/pageserver.pb.h"

namespace baton::pageserver {

/// Handles an ArchiveShardRequest, on the timeline's event loop. Returns DataLoss if object storage lacks
/// layers that this node cannot restore, and Unavailable while it restores them.
Task<StatusOr<proto::ShardCoverage>> archive_shard(TimelinePtr timeline);

}  // namespace baton::pageserver
