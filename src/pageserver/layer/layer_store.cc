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
/// While the cache has room and few downloads run, each is extended to an aligned chunk.
constexpr uint64_t kChunkBytes = 256 * kKiB;
constexpr size_t kMaxChunkDownloadCount = 32;
/// Covers a block of ordinary size that starts at the end of a chunk.
constexpr uint64_t kChunkOverlapBytes = 16 * kKiB;
/// LayerStore::is_downloaded sees only holes of whole file system blocks, so none may be written in part.
constexpr uint64_t kFileSystemBlockBytes = 4 * kKiB;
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

Status make_damage_error(const Layer& layer, const LayerRange& range) {
  return make_error(StatusCode::kDataLoss,
                    "layer {:016x} is damaged: {} bytes at offset={} fail their checksum", layer.info.id(),
                    range.size_bytes, range.offset);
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
  static auto& downloads =
      metrics::get_counter("baton_pageserver_downloads_total", "Object requests for layer bytes");
  downloads.Increment();
  auto object = objects_->get(layer.info.object_key(), object_store::ByteRange{offset, size_bytes});
  if (absl::IsOutOfRange(object.status())) return make_error(StatusCode::kDataLoss, "{}", object.status());
  RETURN_IF_ERROR(object.status());
  downloaded_bytes.Increment(static_cast<double>(size_bytes));
  return std::move(object->content);
}

StatusOr<std::string_view> LayerStore::read_range(const Layer& layer, const LayerRange& range, IoMode mode) {
  thread_local std::string buffer;
  if (buffer.size() < range.size_bytes) buffer.resize(range.size_bytes);
  const std::span<char> output(buffer.data(), range.size_bytes);
  const std::string_view bytes(buffer.data(), range.size_bytes);
  const Status status = is_absent(layer) ? make_miss() : read_local(layer, range.offset, output, mode);
  if (status.ok() && range.matches_bytes(layer.info.id(), bytes)) {
    layer.file->record_hit(range.offset, range.size_bytes);
    return bytes;
  }
  if (mode == IoMode::kNonBlocking) return make_miss();
  if (!layer.is_uploaded())
    return make_lost_layer_error(layer, status.ok() ? make_damage_error(layer, range) : status);
  if (mode == IoMode::kLocal) return make_miss();
  RETURN_IF_ERROR(fetch_ranges(layer, {&range, 1}, output));
  return bytes;
}

Status LayerStore::fetch_ranges(const Layer& layer, std::span<const LayerRange> ranges,
                                std::span<char> output) {
  const uint64_t offset = ranges.front().offset;
  const auto verify_output = [&] {
    for (const LayerRange& range : ranges) {
      if (!range.matches_bytes(layer.info.id(), {output.data() + (range.offset - offset), range.size_bytes}))
        return make_damage_error(layer, range);
    }
    return OkStatus();
  };
  std::unique_lock lock(mutex_);
  const bool has_room = cache_.has_room(2 * kChunkBytes) && !cache_.has_evicted_recently();
  const bool is_chunk = has_room && running_downloads_.size() < kMaxChunkDownloadCount;
  const uint64_t unit_bytes = is_chunk ? kChunkBytes : kFileSystemBlockBytes;
  const uint64_t begin = offset - offset % unit_bytes;
  const uint64_t end =
      std::min(std::max(boost::alignment::align_up(offset + output.size(), kFileSystemBlockBytes),
                        is_chunk ? begin + kChunkBytes + kChunkOverlapBytes : 0),
               layer.info.size_bytes());
  const std::pair download(layer.info.id(), begin);
  download_finished_.wait(lock, [&] { return running_downloads_.insert(download).second; });
  const bool should_cache = has_room || admission_filter_.record_download(download);
  lock.unlock();
  const absl::Cleanup finish_download = [&] {
    lock.lock();
    running_downloads_.erase(download);
    download_finished_.notify_all();
  };
  // Another thread may have downloaded them meanwhile.
  if (!is_absent(layer) && read_local(layer, offset, output, IoMode::kLocal).ok() && verify_output().ok())
    return OkStatus();
  ASSIGN_OR_RETURN(const std::string bytes, read_remote(layer, begin, end - begin));
  copy_bytes(output.data(), std::string_view(bytes).substr(offset - begin, output.size()));
  RETURN_IF_ERROR(add_context(verify_output(), "object " + layer.info.object_key()));
  if (should_cache) cache_.write(*layer.file, bytes, begin, WriteMode::kOnDemand).IgnoreError();
  return OkStatus();
}

StatusOr<IndexPtr> LayerStore::get_index(const Layer& layer, IoMode mode) {
  if (IndexPtr index = cache_.find_index(*layer.file); index && !index->is_summary()) return index;
  ASSIGN_OR_RETURN(const std::string_view bytes, read_range(layer, get_index_range(layer.info), mode));
  return load_index(layer, bytes);
}

StatusOr<IndexPtr> LayerStore::load_index(const Layer& layer, std::string_view bytes) {
  ASSIGN_OR_RETURN(LayerIndex decoded_index, LayerIndex::decode(layer.info, bytes));
  IndexPtr index = std::make_shared<LayerIndex>(std::move(decoded_index));
  cache_.set_index(*layer.file, index);
  return index;
}

Status LayerStore::download_range(const Layer& layer, uint64_t offset, uint64_t size_bytes, WriteMode mode) {
  const uint64_t begin = offset - offset % kFileSystemBlockBytes;
  const uint64_t end = std::min(boost::alignment::align_up(offset + size_bytes, kFileSystemBlockBytes),
                                layer.info.size_bytes());
  ASSIGN_OR_RETURN(const std::string bytes, read_remote(layer, begin, end - begin));
  return cache_.write(*layer.file, bytes, begin, mode);
}

Status LayerStore::retain_range(const Layer& layer, uint64_t offset, uint64_t size_bytes) {
  layer.file->record_hit(offset, size_bytes);
  const StatusOr<DescriptorPtr> descriptor = cache_.open_descriptor(*layer.file);
  if (descriptor.ok() && ::lseek((*descriptor)->get(), static_cast<off_t>(offset), SEEK_HOLE) >=
                             static_cast<off_t>(offset + size_bytes)) {
    return OkStatus();
  }
  const Status status = download_range(layer, offset, size_bytes, WriteMode::kOnDemand);
  // The cache refuses the write while another thread is evicting.
  return absl::IsResourceExhausted(status) ? download_range(layer, offset, size_bytes, WriteMode::kBackground)
                                           : status;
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
