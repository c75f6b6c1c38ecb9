#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <optional>
#include <string_view>

#include "common/ids.h"

namespace baton::keeper {

/// Bytes that never change and that any thread may read while it holds `owner`.
struct SharedBytes {
  std::shared_ptr<const char[]> owner;
  std::string_view bytes;
};

/// The most recent durable WAL of all logs. The oldest chunks are evicted beyond the capacity.
class WalCache {
 public:
  explicit WalCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  /// `wal` follows everything that is cached of `timeline`.
  void append(TimelineId timeline, Lsn start_lsn, std::string_view wal);
  /// Drops the chunks that end above `lsn`.
  void truncate(TimelineId timeline, Lsn lsn);
  /// Drops the chunks that end at or below `lsn`.
  void trim(TimelineId timeline, Lsn lsn);

  /// Returns the WAL from `lsn` to the end of its chunk.
  [[nodiscard]] std::optional<SharedBytes> find(TimelineId timeline, Lsn lsn) const;
  [[nodiscard]] uint64_t get_size_bytes() const { return size_bytes_; }

 private:
  /// A timeline and the position of a chunk's first byte.
  using Key = std::pair<TimelineId, Lsn>;
  struct Chunk {
    std::shared_ptr<char[]> memory;
    uint64_t capacity_bytes = 0;
    uint64_t size_bytes = 0;
    uint64_t serial_number = 0;
  };
  using Chunks = absl::btree_map<Key, Chunk>;

  Chunks::iterator find_last_chunk(TimelineId timeline);
  void erase_chunk(Chunks::iterator position);

  uint64_t capacity_bytes_;
  uint64_t size_bytes_ = 0;
  uint64_t last_serial_number_ = 0;
  Chunks chunks_;
  absl::btree_map<uint64_t, Key> keys_by_serial_number_;
};

}  // namespace baton::keeper
