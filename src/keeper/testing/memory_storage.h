#pragma once

#include <map>
#include <random>

#include "keeper/environment.h"

namespace baton::keeper {

/// A journal disk in memory that can lose power, fail and fill up. A copy of it is a block-level snapshot.
/// For single-threaded simulations only.
class MemoryStorage : public JournalStorage {
 public:
  StatusOr<std::vector<uint64_t>> list_segments() override;
  StatusOr<std::string> read(uint64_t segment_id, uint64_t offset, uint64_t size_bytes) override;
  Status write(uint64_t segment_id, uint64_t offset, std::string_view data) override;
  Status sync(uint64_t segment_id) override;
  Status create_segment(uint64_t segment_id, uint64_t size_bytes,
                        const std::atomic<bool>& should_fill) override;
  Status rename_segment(uint64_t segment_id, uint64_t new_segment_id) override;
  Status remove_segment(uint64_t segment_id) override;
  Status write_summary(uint64_t segment_id, std::string_view bytes) override;
  StatusOr<std::string> read_summary(uint64_t segment_id) override;
  Status write_sector_table(uint64_t segment_id, std::string_view bytes) override;
  StatusOr<std::string> read_sector_table(uint64_t segment_id) override;
  StatusOr<uint64_t> get_free_bytes() override;
  StatusOr<std::string> get_identity() override { return identity; }

  /// Reverts a random subset of the sectors that were written and not synced.
  void lose_power(std::mt19937_64& random);
  /// Flips a bit in every occurrence of `bytes`, and returns their number.
  size_t corrupt(std::string_view bytes);
  [[nodiscard]] uint64_t get_used_bytes() const;

  std::map<uint64_t, std::string> segments;
  std::map<uint64_t, std::string> summaries;
  std::map<uint64_t, std::string> sector_tables;
  uint64_t capacity_bytes = 1024 * kGiB;
  /// Change it to model a file-level copy.
  std::string identity = "original";
  /// The next write or sync fails and leaves its data unsynced.
  bool should_fail_next_sync = false;
  uint64_t sync_count = 0;
  uint64_t read_bytes = 0;

 private:
  struct OverwrittenSector {
    uint64_t segment_id = 0;
    uint64_t offset = 0;
    std::string bytes;
  };

  StatusOr<std::string*> find_segment(uint64_t segment_id);

  std::vector<OverwrittenSector> unsynced_sectors_;
};

}  // namespace baton::keeper
