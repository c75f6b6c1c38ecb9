#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "common/bytes.h"

namespace baton::wal {

/// The main data of an XLOG_NOOP record, which stock PostgreSQL ignores. A primary assigns only
/// transaction ids below the greatest durable `limit`, so the next term starts at or above it.
struct XidReservation {
  static constexpr uint32_t kMagic = 0x44495842;  // "BXID"
  static constexpr uint32_t kVersion = 1;

  uint32_t magic = kMagic;
  uint32_t version = kVersion;
  /// A FullTransactionId whose low 32 bits are a normal transaction id.
  uint64_t limit = 0;
};
static_assert(sizeof(XidReservation) == 16);

/// Returns nullopt if `main_data` of an XLOG_NOOP record is no reservation of a known version.
inline std::optional<XidReservation> parse_xid_reservation(std::string_view main_data) {
  if (main_data.size() != sizeof(XidReservation)) return std::nullopt;
  const auto reservation = load_value<XidReservation>(main_data.data());
  if (reservation.magic != XidReservation::kMagic || reservation.version != XidReservation::kVersion) {
    return std::nullopt;
  }
  return reservation;
}

/// Begins the main data of an XLOG_NOOP record. The rest, which only computes interpret, becomes the file
/// kCleanStopFile of the next term's data directory. A record without a rest revokes an earlier one.
struct CleanStopHeader {
  uint32_t magic = 0x50545342;  // "BSTP"
  uint32_t version = 1;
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
