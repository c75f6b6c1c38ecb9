#pragma once

#include <array>
#include <span>
#include <string_view>

#include "common/ids.h"
#include "common/page_key.h"
#include "common/status.h"

namespace baton::wal {

inline constexpr size_t kRecordHeaderSize = 24;
inline constexpr size_t kMaxBlockReferenceCount = 33;

using PageBytes = std::span<char, kPageSize>;

/// Records start at multiples of 8.
constexpr uint64_t align_size(uint64_t size_bytes) { return (size_bytes + 7) & ~uint64_t{7}; }

struct BlockReference {
  PageKey key;
  uint8_t id = 0;
  /// Redo does not read the page's previous content.
  bool will_initialize = false;
  /// Redo restores `image`. An image that serves only consistency checks leaves this false.
  bool applies_image = false;
  /// BKPIMAGE_* flags.
  uint8_t image_flags = 0;
  uint16_t hole_offset = 0;
  uint16_t hole_size = 0;
  std::string_view image;
  std::string_view data;
};

/// A parsed WAL record. The views point into `bytes`, which the record does not own.
struct Record {
  /// The record with its header, without page headers and alignment padding.
  std::string_view bytes;
  Lsn start_lsn;
  /// What PostgreSQL stores as the LSN of the pages that the record changes.
  Lsn end_lsn;
  uint32_t xid = 0;
  uint8_t resource_manager = 0;
  /// The four bits of xl_info that the resource manager defines.
  uint8_t info = 0;
  /// The replication origin, or 0.
  uint16_t origin = 0;
  std::string_view main_data;
  size_t block_count = 0;
  std::array<BlockReference, kMaxBlockReferenceCount> block_storage;

  [[nodiscard]] std::span<const BlockReference> get_blocks() const {
    return {block_storage.data(), block_count};
  }

  /// Returns nullptr if the record has no block with `id`.
  [[nodiscard]] const BlockReference* find_block(uint8_t id) const {
    for (const BlockReference& block : get_blocks()) {
      if (block.id == id) return &block;
    }
    return nullptr;
  }
};

/// Fills the fields of the record header and leaves `record` without blocks and main data. `bytes` has at
/// least kRecordHeaderSize bytes.
void parse_record_header(std::string_view bytes, Record& record);

/// Fills everything in `record` but the LSNs. Checks every length, but not the checksum.
Status parse_record(std::string_view bytes, Record& record);

/// Returns DataLoss for a record whose main data or block references do not fit its type.
Status make_malformed_error(const Record& record);

/// Returns Unimplemented unless Baton knows every effect of the record's type.
Status check_record_type(const Record& record);

/// Writes the page that redo restores from the image of `block`, in a record that ends at `lsn`.
Status restore_image(const BlockReference& block, Lsn lsn, PageBytes page);

}  // namespace baton::wal
