#pragma once

#include <optional>
#include <string_view>

#include "keeper/environment.h"
#include "protocol/keeper_journal.pb.h"

namespace baton::keeper {

/// The unit that a disk writes atomically.
inline constexpr uint64_t kSectorBytes = 512;

/// The checksum of every sector of one segment. It is stored before the journal writes to the segment, so a
/// sector that still matches the stored table proves that a write did not complete. In memory the table
/// follows the writes, so that a segment need not be read when it is recycled.
class SectorTable {
 public:
  /// Describes a segment that has `bytes`, followed by zeros.
  explicit SectorTable(std::string_view bytes = {}) { update_sectors(0, bytes); }
  /// Returns nullopt if the segment's table is missing or damaged. Blocks.
  static std::optional<SectorTable> load(JournalStorage& storage, uint64_t segment_id);
  /// Logs a failure, after which a torn write in that segment is treated as damage. Blocks.
  void store(JournalStorage& storage, uint64_t journal_id, uint64_t segment_id);

  /// Returns how many of the sectors in `bytes`, which start at `offset` of the segment, match the table.
  [[nodiscard]] uint64_t count_matching_sectors(uint64_t offset, std::string_view bytes) const;
  /// Records that the segment has `bytes` at `offset`, and returns how many of those sectors already matched.
  uint64_t update_sectors(uint64_t offset, std::string_view bytes);
  [[nodiscard]] uint64_t get_journal_id() const { return table_.journal_id(); }

 private:
  proto::SectorTable table_;
};

}  // namespace baton::keeper
