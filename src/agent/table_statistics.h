#pragma once

#include "agent/sql_connection.h"

namespace baton::agent {

/// Carries the per-table counters that trigger autovacuum from one term to the next, through a table in
/// the database `postgres`. Without them, a tenant that is swapped or suspended often would never reach
/// a threshold. A crash loses the counts since the last save.
class TableStatistics {
 public:
  explicit TableStatistics(SqlConnection* connection) : connection_(connection) {}

  /// Adds the stored counters to the compute's on the first call; later calls store them if they changed.
  Task<Status> synchronize();
  /// Calls `synchronize` at an interval that grows with the size of the counters.
  Task<Status> synchronize_if_due();

  /// How often the counters changed in this term.
  [[nodiscard]] uint64_t get_save_count() const { return save_count_; }

 private:
  Task<Status> restore_counters();

  SqlConnection* connection_;
  bool is_restored_ = false;
  uint64_t save_count_ = 0;
  TimePoint due_time_ = TimePoint::min();
};

}  // namespace baton::agent
