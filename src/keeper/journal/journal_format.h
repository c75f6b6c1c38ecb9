#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "common/ids.h"

/// The bytes of a journal segment, as specified in docs/formats/journal.md.
namespace baton::keeper {

class SectorTable;

/// Batches start at multiples of this size, so that no write touches a sector of an earlier batch.
inline constexpr uint64_t kBlockBytes = 4096;
inline constexpr uint64_t kRecordHeaderBytes = 32;
inline constexpr uint64_t kBatchHeaderBytes = kRecordHeaderBytes + 40;

constexpr uint64_t round_up_to_block(uint64_t size_bytes) {
  return (size_bytes + kBlockBytes - 1) / kBlockBytes * kBlockBytes;
}

enum class RecordType : uint8_t {
  kPadding = 0,
  kBatchHeader = 1,
  /// WAL that extends the log.
  kWal = 2,
  /// WAL below the end of the log: moved from an old segment, or copied into a skipped range.
  kWalCopy = 3,
  kLogCheckpoint = 4,
  kLogProgress = 5,
  kKeeperState = 6,
};

constexpr bool is_wal_record(RecordType type) {
  return type == RecordType::kWal || type == RecordType::kWalCopy;
}

struct Record {
  RecordType type = RecordType::kPadding;
  TimelineId timeline;
  Lsn lsn;
  std::string_view payload;
  /// The end of the WAL, in records that were read. A record from a segment summary has no payload.
  Lsn end_lsn;
};

/// The bytes [begin_offset, end_offset) of a segment.
struct SegmentSpan {
  uint64_t segment_id = 0;
  uint32_t begin_offset = 0;
  uint32_t end_offset = 0;
};

/// Returns whether one read should cover both spans, and the records of other logs between them.
bool can_merge_spans(const SegmentSpan& first, const SegmentSpan& second);

struct BatchHeader {
  /// Random and never disclosed, so that WAL left in a recycled segment cannot imitate a batch.
  uint64_t journal_id = 0;
  uint64_t segment_id = 0;
  /// Starts at 1. A batch is written only after its predecessor has been synced.
  uint64_t sequence = 0;
  /// Earlier segments are no longer needed.
  uint64_t first_segment_id = 0;
  uint32_t body_bytes = 0;
  /// Covers the checksums of the records, so that the writer thread need not read their bytes again.
  uint32_t body_crc = 0;

  // These two are stored in the header record's LSN and timeline fields.
  /// StateDigest's value after this batch; 0 if it is not known.
  uint64_t state_digest = 0;
  /// How many sectors after the first had the same content before the batch was written.
  uint64_t unchanged_sector_count = 0;
};

struct FreeMemory {
  void operator()(char* memory) const { std::free(memory); }
};
/// Block-aligned memory for direct I/O.
using AlignedBuffer = std::unique_ptr<char, FreeMemory>;
AlignedBuffer allocate_aligned_buffer(uint64_t size_bytes);

/// Encodes one batch. It can be reused after `clear`.
class BatchBuilder {
 public:
  void add_record(const Record& record);
  /// Completes `header` with the body's size and checksum, and returns the padded batch. Records in
  /// `sectors` that the batch is written at `offset` of that table's segment.
  std::string_view finish(BatchHeader header, SectorTable& sectors, uint64_t offset);
  void clear() {
    size_bytes_ = kBatchHeaderBytes;
    body_crc_ = 0;
  }

  /// Without padding.
  [[nodiscard]] std::string_view get_bytes() const { return {buffer_.get(), size_bytes_}; }
  [[nodiscard]] uint64_t get_capacity_bytes() const { return capacity_bytes_; }

 private:
  void reserve(uint64_t size_bytes);

  AlignedBuffer buffer_;
  uint64_t capacity_bytes_ = 0;
  uint64_t size_bytes_ = kBatchHeaderBytes;
  uint32_t body_crc_ = 0;
};

/// Returns the header at the start of `bytes`, nullopt if there is no intact one, or FailedPrecondition
/// for an unknown format version.
StatusOr<std::optional<BatchHeader>> parse_batch_header(std::string_view bytes);
/// Returns whether `bytes`, which starts with `header`, contains the intact body and the start of its
/// padding.
bool has_intact_body(std::string_view bytes, const BatchHeader& header);

/// The bytes [begin_offset, end_offset) of a batch.
struct RecordExtent {
  uint64_t begin_offset = 0;
  uint64_t end_offset = 0;
  bool is_intact = false;
};
/// Returns the records of the batch at the start of `bytes`, or nullopt if their boundaries are damaged.
std::optional<std::vector<RecordExtent>> list_records(std::string_view bytes, const BatchHeader& header);

/// Iterates over the records of a part of a segment that starts at a record. Skips padding and batch
/// headers, and stops at a record that is cut off.
class RecordCursor {
 public:
  RecordCursor(std::string_view bytes, uint64_t segment_id, uint64_t offset);

  /// Moves to the next record and returns whether there is one.
  bool advance();
  [[nodiscard]] const Record& get_record() const { return record_; }
  [[nodiscard]] const SegmentSpan& get_span() const { return span_; }
  [[nodiscard]] bool has_valid_checksum() const;

 private:
  std::string_view bytes_;
  uint64_t base_offset_;
  Record record_;
  SegmentSpan span_;
};

}  // namespace baton::keeper
