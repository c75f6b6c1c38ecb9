#pragma once

#include "pageserver/timeline/timeline.h"
#include "protocol/heat_map.pb.h"

/// Copies a shard's heat map between page servers, and fills the disk cache from it.
namespace baton::pageserver {

/// Runs on the timeline's event loop.
Task<proto::HeatMap> encode_heat_map(TimelinePtr timeline);

/// Merges the heat maps of the shard's other page servers. Then downloads what the hottest ranges need of the
/// current runs, up to half of what those servers cache, even if that evicts other data.
Task<Status> download_hot_ranges(TimelinePtr timeline);

}  // namespace baton::pageserver
