#include "keeper/journal/sector_table.h"

#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "common/file.h"

namespace baton::keeper {
namespace {

uint32_t get_zero_sector_checksum() {
  static const uint32_t kChecksum = compute_crc32c(std::string(kSectorBytes, '\0'));
  return kChecksum;
}

int get_sector_index(uint64_t offset) { return static_cast<int>(offset / kSectorBytes); }

}  // namespace

std::optional<SectorTable> SectorTable::load(JournalStorage& storage, uint64_t segment_id) {
  const StatusOr<std::string> bytes = storage.read_sector_table(segment_id);
  SectorTable table;
  if (!bytes.ok() || !decode_stored_message(*bytes, table.table_).ok() ||
      table.table_.segment_id() != segment_id)
    return std::nullopt;
  return table;
}

void SectorTable::store(JournalStorage& storage, uint64_t journal_id, uint64_t segment_id) {
  table_.set_journal_id(journal_id);
  table_.set_segment_id(segment_id);
  const Status status = storage.write_sector_table(segment_id, encode_stored_message(table_));
  if (!status.ok())
    spdlog::warn("cannot store the sector table of journal segment {}: {}", segment_id, status);
}

uint64_t SectorTable::count_matching_sectors(uint64_t offset, std::string_view bytes) const {
  uint64_t match_count = 0;
  for (int index = get_sector_index(offset); bytes.size() >= kSectorBytes; ++index) {
    const uint32_t checksum =
        index < table_.checksums_size() ? table_.checksums(index) : get_zero_sector_checksum();
    match_count += checksum == compute_crc32c(bytes.substr(0, kSectorBytes)) ? 1 : 0;
    bytes.remove_prefix(kSectorBytes);
  }
  return match_count;
}

uint64_t SectorTable::update_sectors(uint64_t offset, std::string_view bytes) {
  auto& checksums = *table_.mutable_checksums();
  checksums.Resize(std::max(checksums.size(), get_sector_index(offset + bytes.size())),
                   get_zero_sector_checksum());
  uint64_t match_count = 0;
  for (int index = get_sector_index(offset); bytes.size() >= kSectorBytes; ++index) {
    const uint32_t checksum = compute_crc32c(bytes.substr(0, kSectorBytes));
    match_count += std::exchange(checksums[index], checksum) == checksum ? 1 : 0;
    bytes.remove_prefix(kSectorBytes);
  }
  return match_count;
}

}  // namespace baton::keeper
