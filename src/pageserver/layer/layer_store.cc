#include "pageserver/layer/layer_store.h"

#include <absl/cleanup/cleanup.h>
#include <sys/uio.h>
#include <unistd.h>

#include <boost/align/align_up.hpp>

#include <thread>

#include "runtime/metrics.h"

namespace baton::pageserver {
namespace {

constexpr uint64_t kBulkDownloadBytes = 4 * kMiB;
constexpr uint64_t kMaxPacedSeconds = 4;
/// Covers a block of ordinary size that starts at the end of a chunk.
constexpr uint64_t kChunkOverlapBytes = 16 * kKiB;
/// LayerStore::is_downloaded sees only holes of whole file system blocks, so none may be written in part.
constexpr uint64_t kFileSystemBlockBytes = 4 * kKiB;
constexpr uint64_t kChunkBufferBytes = 32 * kMiB;
constexpr uint64_t kMaxRememberedChunkCount = 500'000;
constexpr const char* kLostLayerPayload = "baton/local-layer-lost";

Status make_lost_layer_error(const Layer& layer, const Status& cause) {
  // Running out of descriptors or memory says nothing about the file.
  if (absl::IsResourceExhausted(cause)) return cause;
  Status status =
      make_error(StatusCode::kUnavailable, "local layer {:016x} is unreadable and not uploaded: {}",
                 layer.info.id(), cause);
  status.SetPayload(kLostLayerPayload, absl::Cord());
  return status;
}

uint64_t get_transfer_rate(const Layer& layer, uint64_t rate_bytes) {
  return rate_bytes == 0 ? 0 : std::max(rate_bytes, layer.info.size_bytes() / kMaxPacedSeconds);
}

}  // namespace

Status verify_layer(const proto::LayerInfo& info, std::string_view content) {
  if (content.size() != info.size_bytes())
    return make_error(StatusCode::kDataLoss, "size_bytes={} differs from {}", content.size(),
                      info.size_bytes());
  ASSIGN_OR_RETURN(const LayerIndex index, LayerIndex::decode(info, content.substr(info.index_offset())));
  for (size_t block = 0; block < index.get_block_count(); ++block) {
    const std::string_view stored = content.substr(index.get_offset(block), index.get_stored_bytes(block));
    if (compute_layer_crc(info.id(), stored) != index.get_block(block).crc) {
      return make_error(StatusCode::kDataLoss, "block {} fails its checksum", block);
    }
  }
  return OkStatus();
}

bool is_local_layer_lost(const Status& status) { return status.GetPayload(kLostLayerPayload).has_value(); }

LayerStore::LayerStore(DiskCache& cache, std::shared_ptr<object_store::ObjectStore> objects)
    : cache_(cache),
      objects_(std::move(objects)),
      chunks_(kChunkBufferBytes,
              std::min(cache.get_limits().disk_bytes / kChunkBytes, kMaxRememberedChunkCount)) {}

void LayerStore::cache_chunk(const Layer& layer, uint64_t offset, const ChunkBuffer::ChunkPtr& chunk) {
  if (!cache_.has_room(chunk->size()) && !chunks_.add_chunk({layer.info.id(), offset}, chunk)) return;
  // On a full disk the chunk stays in memory.
  if (!cache_.write(*layer.file, *chunk, offset, WriteMode::kOnDemand).ok())
    chunks_.add_chunk({layer.info.id(), offset}, chunk);
}

Status LayerStore::read_local(const Layer& layer, uint64_t offset, std::span<char> output, IoMode mode) {
  if (mode != IoMode::kNonBlocking) {
    ASSIGN_OR_RETURN(const DescriptorPtr descriptor, cache_.open_descriptor(*layer.file));
    return read_at(descriptor->get(), output, offset);
  }
  const DescriptorPtr descriptor = cache_.find_descriptor(*layer.file);
  if (!descriptor) return make_miss();
  const iovec vector{output.data(), output.size()};
  const ssize_t read_bytes = ::preadv2(descriptor->get(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT);
  return read_bytes == static_cast<ssize_t>(output.size()) ? OkStatus() : make_miss();
}

StatusOr<std::string> LayerStore::read_remote(const Layer& layer, uint64_t offset, uint64_t size_bytes) {
  static auto& downloaded_bytes =
      metrics::get_counter("baton_pageserver_downloaded_bytes_total", "Layer bytes read from object storage");
  auto object = objects_->get(layer.info.object_key(), object_store::ByteRange{offset, size_bytes});
  if (absl::IsOutOfRange(object.status())) return make_error(StatusCode::kDataLoss, "{}", object.status());
  RETURN_IF_ERROR(object.status());
  downloaded_bytes.Increment(static_cast<double>(size_bytes));
  return std::move(object->content);
}

template <class Decode>
std::invoke_result_t<Decode, std::string_view> LayerStore::read_range(const Layer& layer, uint64_t offset,
                                                                      uint64_t size_bytes, IoMode mode,
                                                                      Decode decode) {
  using Result = std::invoke_result_t<Decode, std::string_view>;
  const uint64_t begin = offset - offset % kChunkBytes;
  const ChunkBuffer::ChunkId download{layer.info.id(), begin};
  const auto read_file = [&]() -> Result {
    thread_local std::string stored;
    if (stored.size() < size_bytes) stored.resize(size_bytes);
    RETURN_IF_ERROR(read_local(layer, offset, {stored.data(), size_bytes}, mode));
    return decode({stored.data(), size_bytes});
  };
  const auto read_cached = [&]() -> Result {
    const bool may_be_buffered = layer.is_uploaded() && !is_downloaded(layer);
    const ChunkBuffer::ChunkPtr chunk = may_be_buffered ? chunks_.find_chunk(download) : nullptr;
    if (chunk && offset + size_bytes <= begin + chunk->size())
      return decode(std::string_view(*chunk).substr(offset - begin, size_bytes));
    return may_be_buffered && layer.file->get_disk_bytes() == 0 ? make_miss() : read_file();
  };
  Result result = read_cached();
  if (result.ok()) return result;
  if (mode == IoMode::kNonBlocking) return make_miss();
  if (!layer.is_uploaded()) return make_lost_layer_error(layer, result.status());
  if (mode == IoMode::kLocal) return make_miss();

  const uint64_t min_end = boost::alignment::align_up(offset + size_bytes, kFileSystemBlockBytes);
  const uint64_t end =
      std::min(std::max(min_end, begin + kChunkBytes + kChunkOverlapBytes), layer.info.size_bytes());
  {
    std::unique_lock lock(mutex_);
    download_finished_.wait(lock, [&] { return running_downloads_.insert(download).second; });
  }
  const absl::Cleanup finish_download = [&] {
    const std::lock_guard lock(mutex_);
    running_downloads_.erase(download);
    download_finished_.notify_all();
  };
  if (result = read_cached(); result.ok()) return result;
  ASSIGN_OR_RETURN(std::string chunk, read_remote(layer, begin, end - begin));
  result = decode(std::string_view(chunk).substr(offset - begin, size_bytes));
  if (!result.ok()) return add_context(result.status(), "object " + layer.info.object_key());
  cache_chunk(layer, begin, std::make_shared<const std::string>(std::move(chunk)));
  return result;
}

StatusOr<IndexPtr> LayerStore::get_index(const Layer& layer, IoMode mode) {
  if (IndexPtr index = cache_.find_index(*layer.file)) return index;
  if (mode == IoMode::kNonBlocking) return make_miss();
  const uint64_t offset = layer.info.index_offset();
  ASSIGN_OR_RETURN(LayerIndex decoded_index,
                   read_range(layer, offset, layer.info.size_bytes() - offset, mode,
                              [&](std::string_view bytes) { return LayerIndex::decode(layer.info, bytes); }));
  IndexPtr index = std::make_shared<LayerIndex>(std::move(decoded_index));
  cache_.set_index(*layer.file, index);
  return index;
}

StatusOr<std::string_view> LayerStore::read_block(const Layer& layer, const LayerIndex& index,
                                                  size_t block_index, IoMode mode, std::string& buffer) {
  return read_range(layer, index.get_offset(block_index), index.get_stored_bytes(block_index), mode,
                    [&](std::string_view stored) {
                      return decode_block(layer.info.id(), index.get_block(block_index), stored, buffer);
                    });
}

Status LayerStore::download_range(const Layer& layer, uint64_t offset, uint64_t size_bytes, WriteMode mode) {
  const uint64_t begin = offset - offset % kFileSystemBlockBytes;
  const uint64_t end = std::min(boost::alignment::align_up(offset + size_bytes, kFileSystemBlockBytes),
                                layer.info.size_bytes());
  ASSIGN_OR_RETURN(const std::string bytes, read_remote(layer, begin, end - begin));
  return cache_.write(*layer.file, bytes, begin, mode);
}

Status LayerStore::download(const Layer& layer, WriteMode mode, uint64_t rate_bytes) {
  const TimePoint start_time = Clock::now();
  const uint64_t size_bytes = layer.info.size_bytes();
  for (uint64_t offset = 0; offset < size_bytes && !is_downloaded(layer); offset += kBulkDownloadBytes) {
    if (rate_bytes != 0)
      std::this_thread::sleep_until(start_time + 1.0s * offset / get_transfer_rate(layer, rate_bytes));
    RETURN_IF_ERROR(download_range(layer, offset, std::min(kBulkDownloadBytes, size_bytes - offset), mode));
  }
  return get_index(layer, IoMode::kRemote).status();
}

StatusOr<LayerPtr> LayerStore::upload(const Layer& layer, const std::string& object_key,
                                      uint64_t rate_bytes) {
  static auto& uploaded_bytes =
      metrics::get_counter("baton_pageserver_uploaded_bytes_total", "Layer bytes written to object storage");
  const auto descriptor = cache_.open_descriptor(*layer.file);
  if (!descriptor.ok()) return make_lost_layer_error(layer, descriptor.status());
  // A mapping of the file would turn a read error into SIGBUS.
  const size_t size_bytes = layer.info.size_bytes();
  const auto buffer = std::make_unique_for_overwrite<char[]>(size_bytes);
  const std::string_view content(buffer.get(), size_bytes);
  Status status = read_at((*descriptor)->get(), {buffer.get(), size_bytes}, 0);
  if (status.ok()) status = verify_layer(layer.info, content);
  if (!status.ok()) return make_lost_layer_error(layer, status);
  RETURN_IF_ERROR(objects_->put_paced(object_key, content, get_transfer_rate(layer, rate_bytes)));
  uploaded_bytes.Increment(static_cast<double>(size_bytes));
  auto uploaded_layer = std::make_shared<Layer>(layer);
  uploaded_layer->info.set_object_key(object_key);
  return uploaded_layer;
}

Status LayerStore::sync_file(const Layer& layer) {
  ASSIGN_OR_RETURN(const DescriptorPtr descriptor, cache_.open_descriptor(*layer.file));
  return ::fdatasync(descriptor->get()) == 0 ? OkStatus()
                                             : make_errno_error(errno, "cannot sync a layer file");
}

}  // namespace baton::pageserver
