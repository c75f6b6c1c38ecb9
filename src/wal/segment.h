#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "common/ids.h"

namespace baton::wal {

inline constexpr uint64_t kWalPageSize = 8192;
inline constexpr uint64_t kWalSegmentSize = 16 << 20;
inline constexpr uint64_t kShortPageHeaderSize = 24;
inline constexpr uint64_t kLongPageHeaderSize = 40;
/// PostgreSQL's timeline ID, which never changes; unrelated to TimelineId.
inline constexpr uint32_t kPostgresTimeline = 1;

constexpr Lsn get_page_start(Lsn lsn) { return Lsn(lsn.value - lsn.value % kWalPageSize); }
constexpr Lsn get_segment_start(Lsn lsn) { return Lsn(lsn.value - lsn.value % kWalSegmentSize); }

/// Returns the header size of the WAL page that contains `lsn`.
constexpr uint64_t get_page_header_size(Lsn lsn) {
  return lsn.value % kWalSegmentSize < kWalPageSize ? kLongPageHeaderSize : kShortPageHeaderSize;
}

/// Returns the name in pg_wal of the segment that contains `lsn`.
std::string get_segment_file_name(Lsn lsn);

/// `flags` are XLP_* flags; `remaining_size_bytes` is what is left of a continued record.
std::string make_page_header(uint64_t system_identifier, Lsn page_start, uint16_t flags = 0,
                             uint32_t remaining_size_bytes = 0);

/// Returns a substitute for the bytes between the start of a segment and `log_start`, the record end at which
/// a timeline's log begins. PostgreSQL's readers skip it as the remainder of an earlier record.
std::string make_segment_prefix(uint64_t system_identifier, Lsn log_start);

/// Writes `wal`, which starts at `lsn`, into the segment files of `directory`. Creates them with their full
/// size, and keeps what they hold at other positions.
Status write_segment_files(const std::filesystem::path& directory, Lsn lsn, std::string_view wal);

}  // namespace baton::wal
