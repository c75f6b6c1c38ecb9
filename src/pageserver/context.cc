#include "pageserver/context.h"

#include <sys/resource.h>

#include <algorithm>

namespace baton::pageserver {
namespace {

constexpr uint64_t kMaxLayerBytes = 64 * kMiB;
constexpr size_t kMinBulkPageCount = 16;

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

/// A file cannot be evicted before its upload, so it must be small beside the cache.
uint64_t get_max_layer_bytes(const Options& options) {
  return options.cache_bytes == 0 ? kMaxLayerBytes : std::min(kMaxLayerBytes, options.cache_bytes / 32);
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
      seal_pool("ps-seal", 2 * options.ingest_thread_count),
      startup_pool("ps-startup", 2 * options.serving_thread_count),
      compaction_pool("ps-compact", options.compaction_thread_count, 10) {}

}  // namespace baton::pageserver
