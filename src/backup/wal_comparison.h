#pragma once

#include <set>

#include "backup/wal_batch.h"

// A site that has returned to a snapshot writes other WAL at the positions that its backup already has. The
// copy has no terms, so its last bytes identify its history.

namespace baton::backup {

/// The number of chunks and WAL objects that a comparison reads at most from each bucket.
inline constexpr size_t kComparedPartCount = 8;

enum class WalComparison : uint8_t { kEqual, kDifferent, kUnknown };

/// The WAL of one timeline in the second bucket.
struct CopiedWal {
  /// Returns the greatest position that it reaches, with or without gaps, but at least `min_lsn`.
  [[nodiscard]] StatusOr<Lsn> find_end(Lsn min_lsn) const;
  /// Compares the WAL shortly before `end_lsn` with that of `own_objects`. Skips what either bucket lacks, or
  /// has only in a damaged object. kEqual requires that both have the last byte.
  [[nodiscard]] StatusOr<WalComparison> compare_wal(const StorePtr& own_objects, Lsn end_lsn) const;

  const Bucket& bucket;
  TimelineId timeline;
  ChunkLocations chunks;
};

/// A marker object records that a copy has diverged from the cluster, because the cluster's retention deletes
/// the WAL that shows it.
StatusOr<std::set<uint64_t>> list_diverged_timelines(const Bucket& bucket);
Status set_divergence_marker(const Bucket& bucket, uint64_t timeline, bool is_diverged);

}  // namespace baton::backup
