#include "keeper/journal/journal_format.h"

#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <boost/align/align_up.hpp>
#include <cstring>

#include "common/bytes.h"
#include "common/checksum.h"
#include "common/units.h"
#include "keeper/journal/sector_table.h"

namespace baton::keeper {
namespace {

constexpr uint8_t kFormatVersion = 2;
constexpr uint64_t kHugePageBytes = 2 * kMiB;
constexpr uint64_t kMaxSpanBytes = 256 * kKiB;
constexpr uint64_t kMaxRecordDistanceBytes = 32 * kKiB;

struct RecordHeader {
  RecordType type;
  uint8_t version;
  uint16_t reserved_16;
  uint32_t payload_bytes;
  uint64_t timeline;
  uint64_t lsn;
  uint32_t reserved_32;
  /// Covers the fields above and the payload.
  uint32_t crc;
};
static_assert(sizeof(RecordHeader) == kRecordHeaderBytes);
constexpr uint64_t kHeaderPayloadBytes = offsetof(BatchHeader, state_digest);
static_assert(sizeof(RecordHeader) + kHeaderPayloadBytes == kBatchHeaderBytes);

uint32_t compute_record_crc(const RecordHeader& header, std::string_view payload) {
  return compute_crc32c(payload, compute_crc32c(view_bytes(header).substr(0, offsetof(RecordHeader, crc))));
}

uint32_t extend_body_crc(uint32_t body_crc, uint32_t record_crc) {
  return compute_crc32c(view_bytes(record_crc), body_crc);
}

/// Returns the record's checksum.
uint32_t encode_record(const Record& record, char* output) {
  RecordHeader header{.type = record.type,
                      .version = kFormatVersion,
                      .payload_bytes = static_cast<uint32_t>(record.payload.size()),
                      .timeline = record.timeline.value,
                      .lsn = record.lsn.value};
  header.crc = compute_record_crc(header, record.payload);
  std::memcpy(output, &header, sizeof(header));
  record.payload.copy(output + sizeof(header), record.payload.size());
  return header.crc;
}

}  // namespace

bool can_merge_spans(const SegmentSpan& first, const SegmentSpan& second) {
  return first.segment_id == second.segment_id && first.end_offset <= second.begin_offset &&
         second.begin_offset - first.end_offset <= kMaxRecordDistanceBytes &&
         second.end_offset - first.begin_offset <= kMaxSpanBytes;
}

AlignedBuffer allocate_aligned_buffer(uint64_t size_bytes) {
  // A disk request has a limited number of physical segments, so a huge page needs fewer requests.
  const uint64_t alignment = size_bytes >= kHugePageBytes ? kHugePageBytes : kBlockBytes;
  const uint64_t aligned_bytes = boost::alignment::align_up(size_bytes, alignment);
  AlignedBuffer buffer(static_cast<char*>(std::aligned_alloc(alignment, aligned_bytes)));
  BATON_CHECK(buffer != nullptr, "cannot allocate size_bytes={}", size_bytes);
  if (alignment == kHugePageBytes) ::madvise(buffer.get(), aligned_bytes, MADV_HUGEPAGE);
  return buffer;
}

void BatchBuilder::add_record(const Record& record) {
  const uint64_t new_size_bytes = size_bytes_ + kRecordHeaderBytes + record.payload.size();
  reserve(new_size_bytes);
  body_crc_ = extend_body_crc(body_crc_, encode_record(record, buffer_.get() + size_bytes_));
  size_bytes_ = new_size_bytes;
}

std::string_view BatchBuilder::finish(BatchHeader header, SectorTable& sectors, uint64_t offset) {
  reserve(size_bytes_);
  header.body_bytes = size_bytes_ - kBatchHeaderBytes;
  header.body_crc = body_crc_;
  const uint64_t padded_bytes = round_up_to_block(size_bytes_);
  std::memset(buffer_.get() + size_bytes_, 0, padded_bytes - size_bytes_);
  const std::string_view bytes(buffer_.get(), padded_bytes);
  header.unchanged_sector_count = sectors.update_sectors(offset + kSectorBytes, bytes.substr(kSectorBytes));
  encode_record({RecordType::kBatchHeader, TimelineId(header.unchanged_sector_count),
                 Lsn(header.state_digest), view_bytes(header).substr(0, kHeaderPayloadBytes)},
                buffer_.get());
  sectors.update_sectors(offset, bytes.substr(0, kSectorBytes));
  return bytes;
}

void BatchBuilder::reserve(uint64_t size_bytes) {
  if (size_bytes <= capacity_bytes_) return;
  capacity_bytes_ = std::bit_ceil(std::max(size_bytes, kBlockBytes));
  AlignedBuffer buffer = allocate_aligned_buffer(capacity_bytes_);
  if (buffer_) std::memcpy(buffer.get(), buffer_.get(), size_bytes_);
  buffer_ = std::move(buffer);
}

StatusOr<std::optional<BatchHeader>> parse_batch_header(std::string_view bytes) {
  if (bytes.size() < kBatchHeaderBytes) return std::nullopt;
  const auto header = load_value<RecordHeader>(bytes.data());
  const std::string_view payload = bytes.substr(kRecordHeaderBytes, kHeaderPayloadBytes);
  if (header.type != RecordType::kBatchHeader || header.crc != compute_record_crc(header, payload)) {
    return std::nullopt;
  }
  if (header.version != kFormatVersion) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the journal has format version {}, but this program reads version {}", header.version,
                      kFormatVersion);
  }
  BatchHeader batch{.state_digest = header.lsn, .unchanged_sector_count = header.timeline};
  std::memcpy(static_cast<void*>(&batch), payload.data(), payload.size());
  return batch;
}

bool has_intact_body(std::string_view bytes, const BatchHeader& header) {
  // A torn write can miss only the padding. RecordCursor would take the old content there for a record.
  const uint64_t end_offset = kBatchHeaderBytes + header.body_bytes;
  if (end_offset % kBlockBytes != 0 && end_offset < bytes.size() && bytes[end_offset] != '\0') return false;
  const auto records = list_records(bytes, header);
  return records && std::ranges::all_of(*records, &RecordExtent::is_intact);
}

std::optional<std::vector<RecordExtent>> list_records(std::string_view bytes, const BatchHeader& header) {
  const uint64_t end_offset = kBatchHeaderBytes + header.body_bytes;
  if (end_offset > bytes.size()) return std::nullopt;
  std::vector<RecordExtent> records;
  uint32_t body_crc = 0;
  uint64_t offset = kBatchHeaderBytes;
  for (; offset + kRecordHeaderBytes <= end_offset; offset = records.back().end_offset) {
    const auto record = load_value<RecordHeader>(bytes.data() + offset);
    const std::string_view payload = bytes.substr(offset + kRecordHeaderBytes, record.payload_bytes);
    records.push_back({offset, offset + kRecordHeaderBytes + record.payload_bytes,
                       record.crc == compute_record_crc(record, payload)});
    body_crc = extend_body_crc(body_crc, record.crc);
  }
  if (offset != end_offset || body_crc != header.body_crc) return std::nullopt;
  return records;
}

RecordCursor::RecordCursor(std::string_view bytes, uint64_t segment_id, uint64_t offset)
    : bytes_(bytes),
      base_offset_(offset),
      span_{segment_id, static_cast<uint32_t>(offset), static_cast<uint32_t>(offset)} {}

bool RecordCursor::advance() {
  uint64_t offset = span_.end_offset;
  while (offset - base_offset_ + kRecordHeaderBytes <= bytes_.size()) {
    const std::string_view rest = bytes_.substr(offset - base_offset_);
    const auto header = load_value<RecordHeader>(rest.data());
    if (header.type == RecordType::kPadding) {
      offset = round_up_to_block(offset + 1);
      continue;
    }
    if (header.payload_bytes > rest.size() - kRecordHeaderBytes) return false;
    span_.begin_offset = offset;
    span_.end_offset = offset += kRecordHeaderBytes + header.payload_bytes;
    if (header.type == RecordType::kBatchHeader) continue;
    record_ = {header.type, TimelineId(header.timeline), Lsn(header.lsn),
               rest.substr(kRecordHeaderBytes, header.payload_bytes), Lsn(header.lsn) + header.payload_bytes};
    return true;
  }
  return false;
}

bool RecordCursor::has_valid_checksum() const {
  const auto header = load_value<RecordHeader>(bytes_.data() + (span_.begin_offset - base_offset_));
  return header.crc == compute_record_crc(header, record_.payload);
}

}  // namespace baton::keeper
