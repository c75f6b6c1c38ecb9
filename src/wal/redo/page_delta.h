#pragma once

#include <string>
#include <string_view>

#include "wal/record/record.h"

namespace baton::wal {

/// Returns whether the records of `kind` are page deltas; those of other pages are PostgreSQL WAL records.
constexpr bool has_page_deltas(KeyKind kind) {
  return kind != KeyKind::kMainFork && kind != KeyKind::kInitFork;
}

/// Encodes a change of an SLRU, visibility map or free space map page (docs/formats/wal.md).
class PageDelta {
 public:
  /// Replaces the bits of `mask` in the byte at `offset` with those of `value`.
  void write_bits(uint16_t offset, uint8_t mask, uint8_t value);
  void write_word(uint16_t offset, uint32_t value);
  /// Zeroes the page from `offset` to its end.
  void zero_tail(uint16_t offset);
  /// Zeroes the leaves of a free space map page from `slot` on, and recomputes the nodes above them.
  void truncate_free_space(uint16_t slot);

  void clear() { bytes_.clear(); }
  [[nodiscard]] std::string_view get_bytes() const { return bytes_; }

 private:
  std::string bytes_;
};

/// Applies the bytes of a PageDelta that a record ending at `lsn` caused.
Status apply_page_delta(KeyKind kind, std::string_view delta, Lsn lsn, PageBytes page);

}  // namespace baton::wal
