#include "pageserver/options.h"

#include <algorithm>
#include <thread>

namespace baton::pageserver {

Options Options::read(Settings& settings) {
  const auto get_size = [&](const std::string& key, uint64_t default_bytes, uint64_t minimum_bytes) {
    const uint64_t size_bytes = settings.get_size(key, default_bytes);
    if (size_bytes != default_bytes && size_bytes < minimum_bytes) {
      settings.reject(key, fmt::format("the minimum is {} bytes", minimum_bytes));
    }
    return size_bytes;
  };
  const auto get_thread_count = [&](const std::string& key, int64_t cores_per_thread) {
    const int64_t core_count = std::thread::hardware_concurrency();
    return settings.get_integer(key, std::clamp<int64_t>(core_count / cores_per_thread, 2, 16), 1, 256);
  };
  Options options;
  options.cache_bytes = get_size("cache_size", options.cache_bytes, 4 * kMiB);
  options.page_cache_bytes = get_size("page_cache_size", options.page_cache_bytes, 0);
  options.index_cache_bytes = get_size("index_cache_size", options.index_cache_bytes, 64 * kKiB);
  options.memtable_bytes = get_size("memtable_size", options.memtable_bytes, 64 * kKiB);
  options.total_memtable_bytes = get_size("total_memtable_size", options.total_memtable_bytes, kMiB);
  options.manifest_history_layer_count = settings.get_integer(
      "manifest_history_layers", static_cast<int64_t>(options.manifest_history_layer_count), 1, 1'000'000);
  options.manifest_edit_layer_count = settings.get_integer(
      "manifest_edit_layers", static_cast<int64_t>(options.manifest_edit_layer_count), 1, 1'000'000);
  options.seal_interval = settings.get_duration("seal_interval", options.seal_interval);
  options.idle_timeout = settings.get_duration("idle_timeout", options.idle_timeout);
  options.deletion_delay = settings.get_duration("deletion_delay", options.deletion_delay);
  options.read_wait_timeout = settings.get_duration("read_wait_timeout", options.read_wait_timeout);
  options.serving_thread_count = get_thread_count("serving_threads", 2);
  options.ingest_thread_count = get_thread_count("ingest_threads", 8);
  options.compaction_thread_count = get_thread_count("compaction_threads", 8);
  options.postgres_user = settings.get_string("postgres_user", options.postgres_user);
  return options;
}

}  // namespace baton::pageserver
