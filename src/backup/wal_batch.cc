#include "backup/wal_batch.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <mutex>

#include "common/checksum.h"
#include "common/crypto.h"
#include "common/file.h"
#include "log_client/wal_archive.h"

namespace baton::backup {
namespace {

constexpr size_t kReadWidth = 64;

/// By the start of the chunk's WAL. A WAL object is a chunk without `wal`.
using Chunks = std::multimap<Lsn, WalChunk>;

/// Returns 0 for a malformed key.
size_t parse_header_bytes(const std::string& key) {
  size_t header_bytes = 0;
  return absl::SimpleAtoi(key.substr(key.rfind('-') + 1), &header_bytes) ? header_bytes : 0;
}

void extend_tail(const Chunks& chunks, WalTail& tail) {
  for (const auto& [start_lsn, chunk] : chunks) {
    const Lsn lsn(tail.end.lsn());
    if (start_lsn > lsn) return;
    tail.end.set_time_us(std::max(tail.end.time_us(), chunk.end.time_us()));
    if (chunk.end.lsn() <= lsn.value) continue;
    tail.end.set_lsn(chunk.end.lsn());
    if (chunk.wal.empty()) continue;
    const auto last = tail.parts.rbegin();
    const bool is_adjacent = !tail.parts.empty() && last->first + last->second.size() == lsn;
    (is_adjacent ? last->second : tail.parts[lsn]).append(chunk.wal, lsn - start_lsn);
  }
}

}  // namespace

void WalBatch::add_chunk(const proto::StreamPosition& end, std::string_view wal) {
  proto::WalBatchHeader::Chunk& chunk = *header_.add_chunks();
  *chunk.mutable_end() = end;
  chunk.set_size_bytes(wal.size());
  chunk.set_crc(compute_crc32c(wal));
  wal_ += wal;
}

Status WalBatch::upload(const Bucket& bucket) const {
  const std::string header = encode_stored_message(header_);
  return bucket.root->put(fmt::format("{}{:016x}-{:016x}-{}", kBatchPrefix, get_unix_time_us(),
                                      generate_random_id(), header.size()),
                          header + wal_);
}

StatusOr<std::vector<WalChunk>> parse_batch(std::string_view content, size_t header_bytes) {
  proto::WalBatchHeader header;
  RETURN_IF_ERROR(decode_stored_message(content.substr(0, header_bytes), header));
  content.remove_prefix(std::min(header_bytes, content.size()));
  std::vector<WalChunk> chunks;
  for (const proto::WalBatchHeader::Chunk& chunk : header.chunks()) {
    const std::string_view wal = content.substr(0, chunk.size_bytes());
    content.remove_prefix(wal.size());
    if (wal.size() == chunk.size_bytes() && wal.size() <= chunk.end().lsn() &&
        compute_crc32c(wal) == chunk.crc())
      chunks.push_back({chunk.end(), std::string(wal)});
  }
  return chunks;
}

StatusOr<proto::WalBatchHeader> read_batch_header(const Bucket& bucket, const std::string& key) {
  ASSIGN_OR_RETURN(const auto object,
                   bucket.root->get(key, object_store::ByteRange{0, parse_header_bytes(key)}));
  proto::WalBatchHeader header;
  RETURN_IF_ERROR(decode_stored_message(object.content, header));
  return header;
}

StatusOr<std::map<uint64_t, ChunkLocations>> list_last_chunks(const Bucket& bucket, size_t max_count) {
  std::map<uint64_t, ChunkLocations> locations;
  ASSIGN_OR_RETURN(const auto batches, bucket.root->list(kBatchPrefix));
  if (batches.empty()) return locations;
  ThreadPool pool(kReadWidth);
  std::mutex mutex;
  RETURN_IF_ERROR(run_in_parallel(pool, kReadWidth, batches.size(), [&](size_t batch_index) {
    const std::string& key = batches[batch_index].key;
    const StatusOr<proto::WalBatchHeader> header = read_batch_header(bucket, key);
    if (!header.ok()) return is_retryable(header.status()) ? header.status() : OkStatus();
    const std::lock_guard lock(mutex);
    uint64_t offset = parse_header_bytes(key);
    for (const proto::WalBatchHeader::Chunk& chunk : header->chunks()) {
      if (chunk.size_bytes() == 0) continue;
      ChunkLocations& last_chunks = locations[chunk.end().timeline()];
      last_chunks[Lsn(chunk.end().lsn())] = {key, std::exchange(offset, offset + chunk.size_bytes()), chunk};
      if (last_chunks.size() > max_count) last_chunks.erase(last_chunks.begin());
    }
    return OkStatus();
  }));
  return locations;
}

StatusOr<std::string> read_chunk(const Bucket& bucket, const ChunkLocation& location) {
  ASSIGN_OR_RETURN(
      object_store::Object object,
      bucket.root->get(location.key, object_store::ByteRange{location.offset, location.chunk.size_bytes()}));
  if (compute_crc32c(object.content) == location.chunk.crc()) return std::move(object.content);
  return make_error(StatusCode::kDataLoss, "object {} is damaged", location.key);
}

StatusOr<WalTails> read_wal_tails(const Bucket& bucket, const proto::BackupIndex& index) {
  WalTails tails;
  std::map<uint64_t, Chunks> chunks;
  for (const proto::BackupEntry& entry : index.entries()) {
    proto::StreamPosition& end = tails[entry.record().timeline()].end;
    end.set_lsn(entry.copy().end_lsn());
    end.set_time_us(entry.copy().time_us());
    if (!entry.copy().is_final()) chunks[entry.record().timeline()] = {};
  }
  ThreadPool pool(kReadWidth);
  std::mutex mutex;
  ASSIGN_OR_RETURN(const auto batches, bucket.root->list(kBatchPrefix));
  RETURN_IF_ERROR(run_in_parallel(pool, kReadWidth, batches.size(), [&](size_t batch_index) {
    const std::string& key = batches[batch_index].key;
    const StatusOr<object_store::Object> object = bucket.root->get(key);
    auto batch = object.ok() ? parse_batch(object->content, parse_header_bytes(key)) : object.status();
    if (absl::IsDataLoss(batch.status()))
      spdlog::warn("skipping the damaged object {}: {}", key, batch.status());
    if (absl::IsDataLoss(batch.status()) || absl::IsNotFound(batch.status())) return OkStatus();
    RETURN_IF_ERROR(batch.status());
    const std::lock_guard lock(mutex);
    for (WalChunk& chunk : *batch) {
      const uint64_t timeline = chunk.end.timeline();
      const Lsn start_lsn(chunk.end.lsn() - chunk.wal.size());
      if (chunks.contains(timeline) && chunk.end.lsn() >= tails.at(timeline).end.lsn())
        chunks.at(timeline).emplace(start_lsn, std::move(chunk));
    }
    return OkStatus();
  }));
  RETURN_IF_ERROR(run_in_parallel(pool, kReadWidth, index.entries_size(), [&](size_t entry_index) {
    const uint64_t timeline = index.entries(static_cast<int>(entry_index)).record().timeline();
    if (!chunks.contains(timeline)) return OkStatus();
    WalTail& tail = tails.at(timeline);
    const log_client::WalArchive archive(bucket.objects, TimelineId(timeline));
    ASSIGN_OR_RETURN(const auto segments, archive.list_segments(Lsn(tail.end.lsn())));
    for (const auto& segment : segments)
      chunks.at(timeline).emplace(segment.start_lsn, WalChunk())->second.end.set_lsn(segment.end_lsn.value);
    extend_tail(std::exchange(chunks.at(timeline), {}), tail);
    return OkStatus();
  }));
  return tails;
}

}  // namespace baton::backup
