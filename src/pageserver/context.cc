#include "pageserver/context.h"

#include <sys/resource.h>

#include <algorithm>
#include <set>

namespace baton::pageserver {
namespace {

constexpr uint64_t kMaxLayerBytes = 64 * kMiB;
constexpr size_t kMinBulkPageCount = 16;
/// Indexes, blocks, and one more for blocks that continue a chain.
constexpr int kDownloadRoundCount = 3;

DiskCacheLimits get_cache_limits(const Options& options, const std::filesystem::path& directory) {
  std::error_code error;
  const uint64_t disk_bytes = std::filesystem::space(directory, error).capacity;
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  return {.disk_bytes = options.cache_bytes != 0 ? options.cache_bytes : disk_bytes / 5 * 4,
          .min_available_bytes = std::min(disk_bytes / 20, 2 * kGiB),
          .index_bytes = options.index_cache_bytes,
          .open_file_count = descriptor_limit.rlim_cur / 4};
}

/// The cache evicts whole files, so it must hold many.
uint64_t get_max_layer_bytes(const Options& options) {
  return options.cache_bytes == 0 ? kMaxLayerBytes : std::min(kMaxLayerBytes, options.cache_bytes / 32);
}

Task<Status> fetch_missing_ranges(Context* context, TimelineId timeline, std::vector<MissingRange> ranges) {
  std::set<std::pair<uint64_t, uint64_t>> requested_chunks;
  std::vector<Task<Status>> downloads;
  for (const MissingRange& range : ranges) {
    const uint64_t chunk =
        range.index ? range.index->get_offset(range.block_index) / LayerStore::kChunkBytes : UINT64_MAX;
    if (!requested_chunks.emplace(range.layer->info.id(), chunk).second) continue;
    downloads.push_back(context->download_pool.run(
        timeline, [context, range] { return fetch_missing_range(context->layers, range); }));
  }
  // Other errors may concern a range that the read turns out not to need.
  for (const Status& status : co_await await_all(std::move(downloads))) {
    if (absl::IsUnavailable(status)) co_return status;
  }
  co_return OkStatus();
}

}  // namespace

Context::Context(Options node_options, const std::filesystem::path& data_directory,
                 std::shared_ptr<object_store::ObjectStore> object_store, std::unique_ptr<Redo> page_redo)
    : options(std::move(node_options)),
      timeline_directory(data_directory / "timelines"),
      objects(std::move(object_store)),
      redo(std::move(page_redo)),
      cache(data_directory / "layers", get_cache_limits(options, data_directory)),
      layers(cache, objects),
      values(options.page_cache_bytes),
      storage{layers, values, *redo, get_max_layer_bytes(options),
              std::max<size_t>(options.memtable_bytes / 8 / kPageSize, kMinBulkPageCount)},
      compression_pool("ps-compress", 2 * options.serving_thread_count),
      seal_pool("ps-seal", 2 * options.ingest_thread_count),
      startup_pool("ps-startup", 2 * options.serving_thread_count),
      compaction_pool("ps-compact", options.compaction_thread_count, 10) {}

Task<Status> read_with_io(Context* context, ViewPtr view, std::function<Status(ViewReader&)> read) {
  const TimelineId timeline = view->timeline;
  for (int round = 0; round < kDownloadRoundCount; ++round) {
    ViewReader reader(context->storage, *view, IoMode::kLocal);
    const Status status = co_await context->read_pool.run(timeline, [&] { return read(reader); });
    if (!is_miss(status)) co_return status;
    CO_RETURN_IF_ERROR(co_await fetch_missing_ranges(context, timeline, reader.take_missing_ranges()));
  }
  // This attempt does not depend on the cache, which may be full or too small.
  ViewReader reader(context->storage, *view, IoMode::kRemote);
  co_return co_await context->download_pool.run(timeline, [&] { return read(reader); });
}

}  // namespace baton::pageserver
