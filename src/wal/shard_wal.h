#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "common/ids.h"

// Decoded WAL, divided among shards. docs/formats/shard-wal.md has the format of the entries.
namespace baton::wal {

/// How far an Ingester has come.
struct IngestPosition {
  Lsn record_end_lsn;
  Lsn received_lsn;
};

/// What one shard needs of the WAL from `start_lsn` to `end_lsn`.
struct ShardWal {
  Lsn start_lsn;
  Lsn end_lsn;
  /// The entries that every shard needs, and the versions that only this one stores.
  std::string common_entries;
  std::string own_entries;
  /// Whether that WAL has a version that only other shards store.
  bool omits_versions = false;

  [[nodiscard]] size_t get_size_bytes() const { return common_entries.size() + own_entries.size(); }
};

/// The result of Ingester::split.
struct SplitWal {
  IngestPosition start;
  Lsn end_lsn;
  /// Ascending; the first is start.record_end_lsn.
  std::vector<Lsn> record_end_lsns;
  std::string common_entries;
  /// By shard index.
  std::vector<std::string> shard_entries;
  size_t shard_entry_bytes = 0;

  /// Returns whether an ingester that has consumed the same log up to `position` can apply this and advances.
  [[nodiscard]] bool continues_from(const IngestPosition& position) const {
    return start.received_lsn <= position.received_lsn && position.received_lsn < end_lsn &&
           *std::prev(std::ranges::upper_bound(record_end_lsns, position.received_lsn)) ==
               position.record_end_lsn;
  }

  /// `wal` is empty or ends at start.received_lsn.
  void append_share(uint32_t shard_index, ShardWal& wal) const {
    if (wal.common_entries.empty()) wal.start_lsn = start.received_lsn;
    wal.end_lsn = end_lsn;
    wal.common_entries += common_entries;
    wal.own_entries += shard_entries[shard_index];
    wal.omits_versions |= shard_entries[shard_index].size() < shard_entry_bytes;
  }

  [[nodiscard]] size_t get_memory_bytes() const {
    return common_entries.size() + shard_entry_bytes + shard_entries.size() * sizeof(std::string) +
           record_end_lsns.size() * sizeof(Lsn);
  }
};

}  // namespace baton::wal
