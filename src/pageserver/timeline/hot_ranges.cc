#include "pageserver/timeline/hot_ranges.h"

#include <algorithm>

namespace baton::pageserver {
namespace {

constexpr Duration kPeerTimeout = 1s;
constexpr size_t kConcurrentRangeCount = 24;

/// Returns the most bytes that a peer caches of the shard.
Task<uint64_t> merge_peer_heat_maps(Timeline* timeline) {
  if (timeline->get_role() == Role::kUnassigned) co_return 0;
  const ShardKey& key = timeline->key;
  proto::GetHeatMapRequest request;
  request.set_timeline(key.timeline.value);
  request.set_shard_index(key.shard.index);
  request.set_shard_count(key.shard.count);
  uint64_t cached_bytes = 0;
  const catalog::TenantPtr tenant = timeline->tenant;
  for (const std::string& peer_id : tenant->shards(static_cast<int>(key.shard.index)).pageservers()) {
    const catalog::NodePtr peer = timeline->context.catalog->find_node(peer_id);
    if (!peer || peer_id == timeline->context.node_id) continue;
    const auto reply =
        co_await timeline->client.call<proto::HeatMap>(peer->node().address(), request, kPeerTimeout);
    if (!reply.ok()) continue;
    std::vector<HeatMap::Range> ranges;
    for (const proto::HeatMap::Range& range : reply->ranges()) {
      if (range.first_key().size() == sizeof(PageKey))
        ranges.push_back({decode_key(range.first_key()), range.read_count()});
    }
    timeline->heat.merge_ranges(ranges);
    cached_bytes = std::max(cached_bytes, reply->cached_bytes());
  }
  co_return cached_bytes;
}

/// Returns the first keys of the hot ranges, hottest first. A read of a page also needs its fork's size.
std::vector<PageKey> list_hot_keys(HeatMap& heat) {
  std::vector<PageKey> keys;
  absl::flat_hash_set<PageKey> size_keys;
  for (const HeatMap::Range& range : heat.list_hot_ranges(Clock::now())) {
    const PageKey& key = range.first_key;
    if (is_relation_page_key(key) && size_keys.insert(wal::get_size_key(key)).second)
      keys.insert(keys.end(), {wal::get_size_key(key), wal::get_sparse_growth_key(key)});
    keys.push_back(key);
  }
  return keys;
}

/// Caches the blocks that `runs` have of the range at `first_key`, and returns their size. Blocks.
StatusOr<uint64_t> cache_page_range(LayerStore& store, std::span<const RunPtr> runs,
                                    const PageKey& first_key) {
  PageKey last_key = first_key;
  last_key.block |= HeatMap::kRangePageCount - 1;
  uint64_t total_bytes = 0;
  for (const RunPtr& run : runs) {
    for (const LayerSpan layers : {run->get_merged_layers(), run->get_bulk_layers()}) {
      for (const LayerPtr& layer : find_layers(layers, first_key, last_key)) {
        if (LayerStore::is_downloaded(*layer) && !store.get_cache().has_evicted_recently()) continue;
        ASSIGN_OR_RETURN(const IndexPtr index, store.get_index(*layer, IoMode::kRemote));
        const uint64_t offset = index->get_offset(index->find_block(first_key, Lsn(UINT64_MAX)));
        const uint64_t end_offset =
            index->get_offset(std::min(index->find_block(last_key, Lsn()) + 1, index->get_block_count()));
        RETURN_IF_ERROR(store.retain_range(*layer, offset, end_offset - offset));
        total_bytes += end_offset - offset;
      }
    }
  }
  return total_bytes;
}

}  // namespace

Task<proto::HeatMap> encode_heat_map(TimelinePtr timeline) {
  proto::HeatMap reply;
  if (timeline->layers.get_remote_runs().empty()) co_return reply;
  for (const RunPtr& run : get_current_runs(timeline->layers.get_remote_runs())) {
    for (const LayerPtr& layer : run->layers)
      reply.set_cached_bytes(reply.cached_bytes() + layer->file->get_disk_bytes());
  }
  // Sorting would delay ingest by several milliseconds.
  co_return co_await timeline->context.read_pool.run(timeline->key.timeline, [&] {
    for (const HeatMap::Range& range : timeline->heat.list_hot_ranges(Clock::now())) {
      proto::HeatMap::Range& encoded_range = *reply.add_ranges();
      encoded_range.set_first_key(std::string(view_bytes(range.first_key)));
      encoded_range.set_read_count(range.read_count);
    }
    return std::move(reply);
  });
}

Task<Status> download_hot_ranges(TimelinePtr timeline) {
  Context& context = timeline->context;
  const uint64_t peer_bytes = co_await merge_peer_heat_maps(timeline.get());
  const uint64_t limit_bytes = std::min(peer_bytes, context.cache.get_limits().disk_bytes) / 2;
  const auto current_runs = get_current_runs(timeline->layers.get_remote_runs());
  const RunList runs(current_runs.begin(), current_runs.end());
  const bool has_all_layers = std::ranges::all_of(runs, [](const RunPtr& run) {
    return std::ranges::all_of(run->layers,
                               [](const LayerPtr& layer) { return LayerStore::is_downloaded(*layer); });
  });
  if (has_all_layers || limit_bytes == 0) co_return OkStatus();

  const TimelineId id = timeline->key.timeline;
  const auto keys = co_await context.warming_pool.run(id, [&] { return list_hot_keys(timeline->heat); });
  size_t next_index = 0;
  uint64_t total_bytes = 0;
  const auto cache_ranges = [&]() -> Task<Status> {
    while (next_index < keys.size() && total_bytes < limit_bytes && timeline->is_running()) {
      const PageKey key = keys[next_index++];
      CO_ASSIGN_OR_RETURN(const uint64_t size_bytes, co_await context.warming_pool.run(id, [&] {
        return cache_page_range(context.layers, runs, key);
      }));
      total_bytes += size_bytes;
    }
    co_return OkStatus();
  };
  std::vector<Task<Status>> workers;
  while (workers.size() < kConcurrentRangeCount) workers.push_back(cache_ranges());
  for (const Status& status : co_await await_all(std::move(workers))) CO_RETURN_IF_ERROR(status);
  co_return OkStatus();
}

}  // namespace baton::pageserver
