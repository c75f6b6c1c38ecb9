#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <string>

#include "object_store/object_store.h"
#include "pageserver/layer/chunk_buffer.h"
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
  /// The unit of downloads on demand. A chunk has the blocks that start in it.
  static constexpr uint64_t kChunkBytes = 256 * kKiB;

  LayerStore(DiskCache& cache, std::shared_ptr<object_store::ObjectStore> objects);

  StatusOr<IndexPtr> get_index(const Layer& layer, IoMode mode);
  /// Returns the decoded block as a view of `buffer`.
  StatusOr<std::string_view> read_block(const Layer& layer, const LayerIndex& index, size_t block_index,
                                        IoMode mode, std::string& buffer);

  /// Reads unverified bytes from the local copy.
  Status read_local(const Layer& layer, uint64_t offset, std::span<char> output, IoMode mode);
  /// Reads unverified bytes from object storage, without caching them.
  StatusOr<std::string> read_remote(const Layer& layer, uint64_t offset, uint64_t size_bytes);

  /// Copies the file system blocks of a byte range into the cache.
  Status download_range(const Layer& layer, uint64_t offset, uint64_t size_bytes, WriteMode mode);
  /// Copies the whole layer into the cache. `rate_bytes` is as in `upload`.
  Status download(const Layer& layer, WriteMode mode, uint64_t rate_bytes = 0);
  [[nodiscard]] static bool is_downloaded(const Layer& layer) {
    return layer.file->get_contiguous_bytes() >= layer.info.size_bytes();
  }

  /// Verifies the local file, stores it as `object_key` and returns the layer with that key. The file
  /// stays pinned. `rate_bytes` limits the bytes per second, but delays a layer by 4 s at most; 0 is no
  /// limit.
  StatusOr<LayerPtr> upload(const Layer& layer, const std::string& object_key, uint64_t rate_bytes = 0);
  Status sync_file(const Layer& layer);

  [[nodiscard]] DiskCache& get_cache() const { return cache_; }
  [[nodiscard]] object_store::ObjectStore& get_objects() const { return *objects_; }

 private:
  /// Returns `decode(bytes)` for a byte range, from the first source whose bytes it accepts.
  template <class Decode>
  std::invoke_result_t<Decode, std::string_view> read_range(const Layer& layer, uint64_t offset,
                                                            uint64_t size_bytes, IoMode mode, Decode decode);
  void cache_chunk(const Layer& layer, uint64_t offset, const ChunkBuffer::ChunkPtr& chunk);

  DiskCache& cache_;
  std::shared_ptr<object_store::ObjectStore> objects_;
  std::mutex mutex_;
  std::condition_variable download_finished_;
  absl::flat_hash_set<ChunkBuffer::ChunkId> running_downloads_;
  ChunkBuffer chunks_;
};

/// Checks the size and all checksums of a layer file.
Status verify_layer(const proto::LayerInfo& info, std::string_view content);

}  // namespace baton::pageserver
