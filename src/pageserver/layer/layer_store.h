#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <string>

#include "object_store/object_store.h"
#include "pageserver/layer/admission_filter.h"
#include "pageserver/layer/run.h"

namespace baton::pageserver {

/// The slowest resource that a read may wait for.
enum class IoMode {
  /// Memory and the kernel's page cache. For event loops.
  kNonBlocking,
  /// Also the disk and redo processes.
  kLocal,
  /// Also object storage.
  kRemote,
};

/// The result of a read that needs a slower IoMode. It allocates nothing.
inline Status make_miss() { return {StatusCode::kAborted, ""}; }
inline bool is_miss(const Status& status) { return absl::IsAborted(status) && status.message().empty(); }

/// Returns whether `status` reports damage to a layer that exists only on this node's disk.
bool is_local_layer_lost(const Status& status);

/// Reads layers from the disk cache and from object storage. Everything it returns has passed its
/// checksum. A damaged local copy is a miss; a damaged object is DataLoss. Thread-safe.
class LayerStore {
 public:
  LayerStore(DiskCache& cache, std::shared_ptr<object_store::ObjectStore> objects)
      : cache_(cache), objects_(std::move(objects)), admission_filter_(cache.get_limits().disk_bytes) {}

  /// Never returns a summary.
  StatusOr<IndexPtr> get_index(const Layer& layer, IoMode mode);
  /// Decodes and caches the index whose range has `bytes`.
  StatusOr<IndexPtr> load_index(const Layer& layer, std::string_view bytes);
  /// The result is valid until this thread's next call.
  StatusOr<std::string_view> read_range(const Layer& layer, const LayerRange& range, IoMode mode);
  /// Downloads `ranges`, which ascend, with one request, and may cache them. `output` spans all of them.
  Status fetch_ranges(const Layer& layer, std::span<const LayerRange> ranges, std::span<char> output);

  /// Reads unverified bytes from the local copy.
  Status read_local(const Layer& layer, uint64_t offset, std::span<char> output, IoMode mode);
  /// Reads unverified bytes from object storage, without caching them.
  StatusOr<std::string> read_remote(const Layer& layer, uint64_t offset, uint64_t size_bytes);

  /// Copies the file system blocks of a byte range into the cache.
  Status download_range(const Layer& layer, uint64_t offset, uint64_t size_bytes, WriteMode mode);
  /// Downloads a byte range unless the cache has it, and counts that as a hit.
  Status retain_range(const Layer& layer, uint64_t offset, uint64_t size_bytes);
  /// Copies the whole layer into the cache. `rate_bytes` is as in `upload`.
  Status download(const Layer& layer, WriteMode mode, uint64_t rate_bytes = 0);
  [[nodiscard]] static bool is_downloaded(const Layer& layer) {
    return layer.file->get_contiguous_bytes() >= layer.info.size_bytes();
  }
  [[nodiscard]] static bool is_absent(const Layer& layer) {
    return layer.is_uploaded() && layer.file->get_disk_bytes() == 0;
  }

  /// Verifies the local file, stores it as `object_key` and returns the layer with that key. The file
  /// stays pinned. `rate_bytes` limits the bytes per second, but delays a layer by 4 s at most; 0 is no
  /// limit.
  StatusOr<LayerPtr> upload(const Layer& layer, const std::string& object_key, uint64_t rate_bytes = 0);
  Status sync_file(const Layer& layer);

  [[nodiscard]] DiskCache& get_cache() const { return cache_; }
  [[nodiscard]] object_store::ObjectStore& get_objects() const { return *objects_; }

 private:
  DiskCache& cache_;
  std::shared_ptr<object_store::ObjectStore> objects_;
  std::mutex mutex_;
  std::condition_variable download_finished_;
  /// Layer ids and offsets.
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> running_downloads_;
  AdmissionFilter admission_filter_;
};

/// Checks the size and all checksums of a layer file.
Status verify_layer(const proto::LayerInfo& info, std::string_view content);

}  // namespace baton::pageserver
