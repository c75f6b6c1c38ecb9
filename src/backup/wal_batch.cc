#include "backup/wal_batch.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <mutex>
#include <set>

#include "backup/stream_ends.h"
#include "common/checksum.h"
#include "common/cluster_time.h"
#include "common/crypto.h"
#include "common/file.h"

namespace baton::backup {
namespace {

constexpr size_t kReadWidth = 64;
constexpr size_t kWalObjectBytes = 16 * kMiB;

/// By start_lsn.
using Chunks = std::multimap<Lsn, WalChunk>;

/// Returns 0 for a malformed key.
size_t parse_header_bytes(const std::string& key) {
  size_t header_bytes = 0;
  return absl::SimpleAtoi(key.substr(key.rfind('-') + 1), &header_bytes) ? header_bytes : 0;
}

/// Returns 0 for a malformed key.
int64_t parse_upload_time_us(const std::string& key) {
  int64_t time_us = 0;
  return absl::SimpleHexAtoi(key.substr(std::strlen(kBatchPrefix), 16), &time_us) ? time_us : 0;
}

/// `unreadable_keys` are the batches with a damaged header, which can have the WAL of any timeline.
/// `streamed_lsn` is a position that the timeline's stream has reached.
Status check_tail_end(const proto::BackupEntry& entry, const proto::StreamPosition& end, const Chunks& chunks,
                      const std::set<std::string>& unreadable_keys, Lsn streamed_lsn) {
  const Lsn lsn(end.lsn());
  const auto is_required = [&](const std::string& key) {
    const int64_t max_time_us = entry.copy().rolled_back_to_us();
    return !key.empty() && (max_time_us == 0 || parse_upload_time_us(key) <= max_time_us);
  };
  const auto make_damage_error = [&](const std::string& key) {
    return make_error(StatusCode::kDataLoss, "object {}{} is damaged, so the copy ends at {}", kRootPrefix,
                      key, lsn);
  };
  const auto make_gap_error = [&](Lsn gap_end_lsn) {
    return make_error(StatusCode::kDataLoss,
                      "the streamed WAL from {} to {} is missing, so the copy ends there", lsn, gap_end_lsn);
  };
  const Lsn sealed_lsn(entry.record().history_end().lsn());
  for (const std::string& key : unreadable_keys) {
    if (is_required(key) && parse_upload_time_us(key) > end.time_us() &&
        (sealed_lsn == Lsn() || lsn < sealed_lsn))
      return make_damage_error(key);
  }
  // A stream adds a chunk only once all earlier WAL is stored, whereas WAL objects arrive in any order.
  for (const auto& [start_lsn, chunk] : chunks) {
    if (chunk.end.lsn() <= lsn.value || !is_required(chunk.batch_key)) continue;
    if (start_lsn <= lsn) return make_damage_error(chunk.batch_key);
    return make_gap_error(start_lsn);
  }
  return lsn < streamed_lsn && entry.copy().rolled_back_to_us() == 0 ? make_gap_error(streamed_lsn)
                                                                     : OkStatus();
}

void extend_tail(const Chunks& chunks, WalTail& tail) {
  for (const auto& [start_lsn, chunk] : chunks) {
    if (chunk.is_damaged) continue;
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

void WalBatch::add_chunk(const proto::StreamPosition& end, std::string_view wal,
                         log_client::WalArchive::EndTerm end_term) {
  proto::WalBatchHeader::Chunk& chunk = *header_.add_chunks();
  *chunk.mutable_end() = end;
  chunk.set_size_bytes(wal.size());
  chunk.set_crc(compute_crc32c(wal));
  chunk.set_end_term(end_term.term.value);
  chunk.set_end_nonce(end_term.nonce);
  wal_ += wal;
}

Status WalBatch::upload(const Bucket& bucket) const {
  const std::string header = encode_stored_message(header_);
  return bucket.root->put(fmt::format("{}{:016x}-{:016x}-{}", kBatchPrefix, get_cluster_time_us(),
                                      generate_random_id(), header.size()),
                          header + wal_);
}

StatusOr<std::vector<WalChunk>> parse_batch(const std::string& key, std::string_view content) {
  const size_t header_bytes = parse_header_bytes(key);
  proto::WalBatchHeader header;
  RETURN_IF_ERROR(decode_stored_message(content.substr(0, header_bytes), header));
  content.remove_prefix(std::min(header_bytes, content.size()));
  std::vector<WalChunk> chunks;
  for (const proto::WalBatchHeader::Chunk& chunk : header.chunks()) {
    const std::string_view wal = content.substr(0, chunk.size_bytes());
    content.remove_prefix(wal.size());
    const uint64_t size_bytes = std::min<uint64_t>(chunk.size_bytes(), chunk.end().lsn());
    const bool is_damaged = wal.size() != size_bytes || compute_crc32c(wal) != chunk.crc();
    chunks.push_back({chunk.end(), Lsn(chunk.end().lsn() - size_bytes), std::string(wal), key, is_damaged});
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

StatusOr<std::map<uint64_t, LastChunks>> list_last_chunks(const Bucket& bucket, size_t max_count) {
  std::map<uint64_t, LastChunks> chunks;
  ASSIGN_OR_RETURN(const auto batches, bucket.root->list(kBatchPrefix));
  if (batches.empty()) return chunks;
  ThreadPool pool(kReadWidth);
  std::mutex mutex;
  RETURN_IF_ERROR(run_in_parallel(pool, kReadWidth, batches.size(), [&](size_t batch_index) {
    const std::string& key = batches[batch_index].key;
    const StatusOr<proto::WalBatchHeader> header = read_batch_header(bucket, key);
    if (!header.ok()) return is_retryable(header.status()) ? header.status() : OkStatus();
    const std::lock_guard lock(mutex);
    uint64_t offset = parse_header_bytes(key);
    for (const proto::WalBatchHeader::Chunk& chunk : header->chunks()) {
      auto& [last_chunks, position] = chunks[chunk.end().timeline()];
      if (chunk.end_term() != 0 && chunk.end().lsn() > position.lsn()) {
        position.set_lsn(chunk.end().lsn());
        position.set_term(chunk.end_term());
        position.set_nonce(chunk.end_nonce());
      }
      if (chunk.size_bytes() == 0) continue;
      last_chunks[Lsn(chunk.end().lsn())] = {key, std::exchange(offset, offset + chunk.size_bytes()), chunk};
      if (last_chunks.size() > max_count) last_chunks.erase(last_chunks.begin());
    }
    return OkStatus();
  }));
  return chunks;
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
  std::set<std::string> unreadable_keys;
  for (const proto::BackupEntry& entry : index.entries()) {
    proto::StreamPosition& end = tails[entry.record().timeline()].end;
    end.set_lsn(entry.copy().end_lsn());
    end.set_time_us(entry.copy().time_us());
    if (!entry.copy().is_final()) chunks[entry.record().timeline()] = {};
  }
  ThreadPool pool(kReadWidth);
  std::mutex mutex;
  // These are read first, so that the listings have all WAL up to them.
  ASSIGN_OR_RETURN(const StreamEnds stream_ends, read_stream_ends(bucket));
  ASSIGN_OR_RETURN(const auto batches, bucket.root->list(kBatchPrefix));
  RETURN_IF_ERROR(run_in_parallel(pool, kReadWidth, batches.size(), [&](size_t batch_index) {
    const std::string& key = batches[batch_index].key;
    const StatusOr<object_store::Object> object = bucket.root->get(key);
    auto batch = object.ok() ? parse_batch(key, object->content) : object.status();
    if (absl::IsNotFound(batch.status())) return OkStatus();
    const std::lock_guard lock(mutex);
    if (absl::IsDataLoss(batch.status())) {
      spdlog::warn("skipping the damaged object {}: {}", key, batch.status());
      unreadable_keys.insert(key);
      return OkStatus();
    }
    RETURN_IF_ERROR(batch.status());
    if (std::ranges::any_of(*batch, &WalChunk::is_damaged))
      spdlog::warn("skipping the damaged WAL of object {}", key);
    for (WalChunk& chunk : *batch) {
      const uint64_t timeline = chunk.end.timeline();
      const Lsn start_lsn = chunk.start_lsn;
      if (chunks.contains(timeline) && chunk.end.lsn() >= tails.at(timeline).end.lsn())
        chunks.at(timeline).emplace(start_lsn, std::move(chunk));
    }
    return OkStatus();
  }));
  RETURN_IF_ERROR(run_in_parallel(pool, kReadWidth, index.entries_size(), [&](size_t entry_index) {
    const proto::BackupEntry& entry = index.entries(static_cast<int>(entry_index));
    const uint64_t timeline = entry.record().timeline();
    if (!chunks.contains(timeline)) return OkStatus();
    WalTail& tail = tails.at(timeline);
    Chunks own_chunks = std::exchange(chunks.at(timeline), {});
    const log_client::WalArchive archive(bucket.objects, TimelineId(timeline));
    ASSIGN_OR_RETURN(const auto segments, archive.list_segments(Lsn(tail.end.lsn())));
    for (const auto& segment : segments)
      own_chunks.emplace(segment.start_lsn, WalChunk())->second.end.set_lsn(segment.end_lsn.value);
    extend_tail(own_chunks, tail);
    tail.damage = check_tail_end(entry, tail.end, own_chunks, unreadable_keys,
                                 stream_ends.contains(timeline) ? stream_ends.at(timeline) : Lsn());
    return OkStatus();
  }));
  return tails;
}

Status upload_wal_parts(StorePtr store, TimelineId timeline, const std::map<Lsn, std::string>& parts,
                        Lsn max_lsn) {
  const log_client::WalArchive archive(std::move(store), timeline);
  for (const auto& [lsn, part] : parts) {
    if (lsn >= max_lsn) break;
    const std::string_view wal = std::string_view(part).substr(0, max_lsn - lsn);
    for (size_t offset = 0; offset < wal.size(); offset += kWalObjectBytes)
      RETURN_IF_ERROR(archive.upload(lsn + offset, wal.substr(offset, kWalObjectBytes)));
  }
  return OkStatus();
}

}  // namespace baton::backup
