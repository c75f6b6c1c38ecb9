#pragma once

// Tracks what the innermost statement of this process writes for, which selects its exemption from the
// storage quota. A statement that an index expression runs does not inherit the purpose of VACUUM or REINDEX.

#include <cstdint>
#include <optional>

namespace baton::compute {

/// wal::kQuotaReservesFile stores a number for each, in this order.
enum class WritePurpose : uint8_t {
  /// A utility statement that frees no space.
  kDefinition,
  /// A query or COPY.
  kRows,
  /// VACUUM, CLUSTER, REINDEX, TRUNCATE or DROP, also in a parallel or autovacuum worker.
  kMaintenance,
  kConcurrentReindex,
  /// A statement that a deletion, TRUNCATE or DROP runs, or that a later trigger of its transaction runs.
  kDeletionEffect,
  /// pg_cron's launcher.
  kJobHistory,
  kTransactionTag,
  kOutcome,
  kCount,
};

/// Call it from _PG_init.
void init_write_purposes();

WritePurpose get_write_purpose();

/// Replaces the statement's purpose, until the next call or the next event of the (sub)transaction.
void override_write_purpose(std::optional<WritePurpose> purpose);

}  // namespace baton::compute
