#pragma once

#include <cstdint>
#include <string_view>

// The state of logical replication, as files of a start-up archive; see docs/formats/wal-additions.md.

#include "wal/baton_records.h"

namespace baton::wal {

/// Begins the main data of an XLOG_NOOP record. A file name, a zero byte and the file's content follow. A
/// record without content removes the file.
struct ReplicationFileHeader {
  BatonRecordHeader header = {.type = 0x50455242};  // "BREP"
};

inline constexpr std::string_view kReplicationFilePrefix = "baton_replication_";
/// Precedes the slot's name. The file has a StoredSlotHeader, PostgreSQL's state file, and the serialized
/// snapshot at `restart_lsn` if there is one.
inline constexpr std::string_view kSlotFilePrefix = "baton_replication_slot_";
/// Precedes the name of a file of pg_logical/mappings.
inline constexpr std::string_view kMappingFilePrefix = "baton_replication_mapping_";
/// Replaces those files in an archive, because creating 120,000 files takes over 10 s. For each, it has the
/// name without the prefix, a zero byte, the content's size in 4 bytes, and the content.
inline constexpr const char* kPackedMappingsFile = "baton_packed_mappings";
/// Precedes the origin's decimal id. The file has the 8 bytes of its remote LSN.
inline constexpr std::string_view kOriginFilePrefix = "baton_replication_origin_";
/// Precedes the decimal index of a part of the table of terminated sessions.
inline constexpr std::string_view kTerminationFilePrefix = "baton_replication_terminated_";
/// A stored proto::Requirements.
inline constexpr const char* kRequirementsFile = "baton_replication_requirements";
/// The timeline and the timestamp of the last minute whose runs pg_cron has started, in decimal.
inline constexpr const char* kCronMinuteFile = "baton_replication_cron_minute";
/// The blocks that each WritePurpose has added beyond the storage quota, in decimal.
inline constexpr const char* kQuotaReservesFile = "baton_replication_quota_reserves";

struct StoredSlotHeader {
  /// The slot does not exist in any other timeline that inherits the file.
  uint64_t timeline = 0;
  /// 0 if the slot retains no WAL.
  uint64_t restart_lsn = 0;
  /// 0 if the slot ends with its term.
  uint32_t is_persistent = 0;
  uint32_t state_bytes = 0;
};
static_assert(sizeof(StoredSlotHeader) == 24);

}  // namespace baton::wal
