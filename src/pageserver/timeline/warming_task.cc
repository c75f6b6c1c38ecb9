#include <ranges>
#include <tuple>

#include "pageserver/low_priority.h"
#include "pageserver/timeline/hot_ranges.h"
#include "pageserver/timeline/tasks.h"

namespace baton::pageserver {
namespace {

/// Relations that initdb creates have lower numbers.
constexpr uint32_t kFirstUserRelation = 16384;
constexpr uint64_t kMaxCatalogBytesPerLayer = 8 * kMiB;
constexpr uint64_t kMaxRangeBytes = kMiB;
constexpr size_t kConcurrentDownloadCount = 6;
/// With no more layers than this to download, the node is keeping up.
constexpr size_t kMaxLowPriorityLayerCount = 8;
constexpr Duration kRetryDelay = 2s;

/// Returns whether a key of a system catalog, or of its size, can lie in [`first`, `last`].
bool may_contain_catalog(const PageKey& first, const PageKey& last) {
  if (first.kind > KeyKind::kRelationSize) return false;
  return first.relation < kFirstUserRelation || std::tie(first.kind, first.tablespace, first.database) !=
                                                    std::tie(last.kind, last.tablespace, last.database);
}

std::vector<object_store::ByteRange> find_catalog_ranges(const Layer& layer, const LayerIndex& index) {
  std::vector<object_store::ByteRange> ranges;
  uint64_t total_bytes = 0;
  for (size_t block = 0; block < index.get_block_count() && total_bytes < kMaxCatalogBytesPerLayer; ++block) {
    const PageKey& first_key = block == 0 ? layer.first_key : index.get_block(block - 1).last_key;
    if (!may_contain_catalog(first_key, index.get_block(block).last_key)) continue;
    const uint64_t end_offset = index.get_block(block).end_offset;
    if (ranges.empty() || end_offset - ranges.back().offset > kMaxRangeBytes)
      ranges.push_back({index.get_offset(block)});
    ranges.back().size_bytes = end_offset - ranges.back().offset;
    total_bytes += index.get_stored_bytes(block);
  }
  return ranges;
}

Task<Status> download_catalog_pages(Context* context, TimelineId timeline, LayerPtr layer) {
  FairPool& pool = context->download_pool;
  CO_ASSIGN_OR_RETURN(const IndexPtr index, co_await pool.run(timeline, [&] {
    return context->layers.get_index(*layer, IoMode::kRemote);
  }));
  std::vector<Task<Status>> downloads;
  for (const auto& range : find_catalog_ranges(*layer, *index)) {
    downloads.push_back(pool.run(timeline, [&, range] {
      return context->layers.download_range(*layer, range.offset, range.size_bytes, WriteMode::kOnDemand);
    }));
  }
  co_await await_all(std::move(downloads));
  co_return OkStatus();
}

/// A compute reads about 180 catalog pages one at a time before its first write. Fetching them
/// concurrently takes two object storage round trips instead.
Task<> prefetch_catalog(TimelinePtr timeline) {
  std::vector<Task<Status>> downloads;
  for (const RunPtr& run : get_current_runs(timeline->layers.get_remote_runs())) {
    for (const LayerPtr& layer : run->layers) {
      if (LayerStore::is_downloaded(*layer) || !may_contain_catalog(layer->first_key, layer->last_key))
        continue;
      downloads.push_back(download_catalog_pages(&timeline->context, timeline->key.timeline, layer));
    }
  }
  co_await await_all(std::move(downloads));
}

}  // namespace

Task<Status> download_runs(TimelinePtr timeline, RunList runs, TimePoint deadline) {
  Context& context = timeline->context;
  std::vector<LayerPtr> layers;
  for (const RunPtr& run : runs) {
    for (const LayerPtr& layer : run->layers) {
      if (!LayerStore::is_downloaded(*layer)) layers.push_back(layer);
    }
  }
  const bool is_keeping_up = layers.size() <= kMaxLowPriorityLayerCount;
  const bool is_follower = timeline->get_cache_role() == Role::kFollower;
  const auto download_layer = [&](const Layer& layer, uint64_t rate_bytes) {
    const LowPriority priority(is_keeping_up);
    return context.layers.download(
        layer, is_follower && layer.is_bulk() ? WriteMode::kBackgroundUncached : WriteMode::kBackground,
        rate_bytes);
  };
  // Newest first: those are read most and are the smallest.
  const auto download_layers = [&]() -> Task<Status> {
    while (!layers.empty() && timeline->is_running() && Clock::now() < deadline) {
      const LayerPtr layer = std::move(layers.back());
      layers.pop_back();
      if (layer->file->is_reclaimable() ||
          !context.cache.has_room(layer->info.size_bytes(), /*is_owner=*/!is_follower))
        continue;
      const uint64_t rate_bytes = is_keeping_up ? timeline->transfer_rate.get_limit_bytes(Clock::now()) : 0;
      CO_RETURN_IF_ERROR(co_await context.warming_pool.run(
          timeline->key.timeline, [&] { return download_layer(*layer, rate_bytes); }));
    }
    co_return OkStatus();
  };
  std::vector<Task<Status>> workers;
  while (workers.size() < std::min(is_keeping_up ? 1 : kConcurrentDownloadCount, layers.size()))
    workers.push_back(download_layers());
  for (const Status& status : co_await await_all(std::move(workers))) CO_RETURN_IF_ERROR(status);
  co_return OkStatus();
}

Task<> run_warming(TimelinePtr timeline) {
  ErrorLog log(timeline->key, "warming the cache");
  timeline->is_warming = true;
  co_await prefetch_catalog(timeline);
  uint64_t warmed_sequence = 0;
  // An owner's cache follows its own reads, so it needs a peer's heat map only when it attaches.
  bool has_heat_map = false;
  TimePoint refresh_time;
  // Layers that were skipped or evicted may fit later, although the manifest does not change.
  TimePoint repetition_time;
  const Duration interval = std::max<Duration>(timeline->context.options.seal_interval, kRetryDelay);
  while (timeline->is_running()) {
    const uint64_t sequence = timeline->layers.get_manifest().sequence();
    const Role role = timeline->get_cache_role();
    const bool needs_heat_map = !has_heat_map || (role == Role::kFollower && Clock::now() >= refresh_time);
    timeline->is_warming = role != Role::kUnassigned && (sequence != warmed_sequence || !has_heat_map);
    if (role != Role::kUnassigned && needs_heat_map) {
      // The next refresh repeats what has failed.
      (co_await download_hot_ranges(timeline)).IgnoreError();
      has_heat_map = true;
      refresh_time = Clock::now() + interval;
      continue;
    }
    if (role == Role::kUnassigned) {
      co_await timeline->changed.wait();
      continue;
    }
    if (!timeline->is_warming && Clock::now() < repetition_time) {
      co_await timeline->changed.wait(role == Role::kFollower ? std::min(refresh_time, repetition_time)
                                                              : repetition_time);
      continue;
    }
    RunList runs = timeline->layers.get_pending_runs();
    std::ranges::copy(get_current_runs(timeline->layers.get_remote_runs()), std::back_inserter(runs));
    const Status status = co_await download_runs(timeline, std::move(runs), TimePoint::max());
    log.record_result(status);
    repetition_time = Clock::now() + interval;
    if (is_retryable(status)) {
      co_await sleep_for(kRetryDelay);
    } else {
      warmed_sequence = sequence;
    }
  }
}

}  // namespace baton::pageserver
