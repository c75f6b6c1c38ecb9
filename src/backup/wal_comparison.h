#pragma once

#include "backup/wal_batch.h"

// A site that has returned to a snapshot writes other WAL at the positions that its backup already has. The
// copy has no terms, so its last bytes identify its history.

namespace baton::backup {

/// The number of chunks and WAL objects that a comparison reads at most from each bucket.
inline constexpr size_t kComparedPartCount = 8;

/// The WAL of one timeline in the second bucket.
struct CopiedWal {
  /// Returns the greatest position that it reaches, with or without gaps, but at least `min_lsn`.
  [[nodiscard]] StatusOr<Lsn> find_end(Lsn min_lsn) const;
  /// Returns false if `own_objects` has other WAL shortly before `end_lsn`. Skips what either bucket lacks,
  /// or has only in a damaged object.
  [[nodiscard]] StatusOr<bool> matches_wal(const StorePtr& own_objects, Lsn end_lsn) const;

  const Bucket& bucket;
  TimelineId timeline;
  ChunkLocations chunks;
};

}  // namespace baton::backup
