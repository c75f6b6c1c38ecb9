#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "common/bytes.h"

namespace baton::wal {

/// Begins the main data of Baton's XLOG_NOOP records, which stock PostgreSQL ignores. A page server stops at
/// a type or version that it does not know, unless the record has kIgnorable. A new record without that flag
/// therefore needs a new feature level (common/version.h).
struct BatonRecordHeader {
  /// The record changes nothing that page servers store.
  static constexpr uint16_t kIgnorable = 1;

  uint32_t type = 0;
  uint16_t version = 1;
  uint16_t flags = 0;
};
static_assert(sizeof(BatonRecordHeader) == 8);

/// Precedes a RequestRecord that is not part of a commit record.
inline constexpr BatonRecordHeader kRequestHeader = {.type = 0x51455242,  // "BREQ"
                                                     .flags = BatonRecordHeader::kIgnorable};

/// A primary assigns only transaction ids below the greatest durable `limit`, so the next term starts at or
/// above it.
struct XidReservation {
  static constexpr BatonRecordHeader kHeader = {.type = 0x44495842};  // "BXID"

  BatonRecordHeader header = kHeader;
  /// A FullTransactionId whose low 32 bits are a normal transaction id.
  uint64_t limit = 0;
};
static_assert(sizeof(XidReservation) == 16);

/// Returns nullopt if `main_data` of an XLOG_NOOP record is no reservation of a known version.
inline std::optional<XidReservation> parse_xid_reservation(std::string_view main_data) {
  if (main_data.size() != sizeof(XidReservation) ||
      !main_data.starts_with(view_bytes(XidReservation::kHeader)))
    return std::nullopt;
  return load_value<XidReservation>(main_data.data());
}

/// Begins the main data of an XLOG_NOOP record. The rest, which only computes interpret, becomes the file
/// kCleanStopFile of the next term's data directory. A record without a rest revokes an earlier one.
struct CleanStopHeader {
  BatonRecordHeader header = {.type = 0x50545342};  // "BSTP"
};
inline constexpr const char* kCleanStopFile = "baton_clean_stop";
/// The name of a restore point after which the next shutdown checkpoint does not revoke kCleanStopFile.
inline constexpr std::string_view kKeptCleanStopName = "baton_keep_clean_stop";

/// Returns what follows the CleanStopHeader, or nullopt if `main_data` has none.
inline std::optional<std::string_view> parse_clean_stop(std::string_view main_data) {
  constexpr CleanStopHeader kHeader;
  if (!main_data.starts_with(view_bytes(kHeader))) return std::nullopt;
  return main_data.substr(sizeof(kHeader));
}

}  // namespace baton::wal
