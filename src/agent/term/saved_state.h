#pragma once

#include <optional>
#include <string>

#include "agent/sql_connection.h"

namespace baton::agent {

/// Carries two things from a primary's shared memory to the next term, through the schema baton_agent of
/// the database `postgres`: the per-table counters, without which a tenant that is swapped often would never
/// reach an autovacuum threshold, and a busy tenant's list of hot pages. A crash loses what changed since
/// the last save. The SQL functions are in module/.
class SavedState {
 public:
  /// `has_statistics` is true after a clean stop, which passes on all counters.
  SavedState(SqlConnection* connection, int prewarm_worker_count, bool has_statistics)
      : connection_(connection),
        prewarm_worker_count_(prewarm_worker_count),
        has_statistics_(has_statistics) {}

  /// Restores the state on the first call. Later calls save it, at intervals that grow with its size.
  Task<Status> synchronize();
  /// Does nothing until the state has been restored.
  Task<Status> save_counters();

  /// Returns the list of hot pages once after it was restored or saved.
  std::optional<std::string> take_hot_pages() { return std::exchange(hot_pages_, std::nullopt); }

  [[nodiscard]] bool have_counters_changed() const { return have_counters_changed_; }

 private:
  /// Returns whether the schema exists. Fails if the agent cannot have created it: an ordinary role may own a
  /// database named `postgres`. Call it before each use, because the connection may have been replaced.
  Task<StatusOr<bool>> check_schema();
  Task<Status> restore_state();
  Task<Status> save_hot_pages();
  Task<Status> read_hot_pages();
  /// Stores the result of `expression` in row `name` if it differs, and returns the bytes written.
  Task<StatusOr<uint64_t>> save_value(std::string name, std::string expression);

  SqlConnection* connection_;
  int prewarm_worker_count_;
  bool has_statistics_;
  std::optional<std::string> hot_pages_;
  bool has_exported_pages_ = false;
  bool is_restored_ = false;
  bool is_table_vacuumed_ = false;
  bool have_counters_changed_ = false;
  TimePoint counters_due_time_ = TimePoint::min();
  TimePoint pages_due_time_ = TimePoint::max();
  TimePoint access_sample_time_ = Clock::now();
  uint64_t page_access_count_ = 0;
};

}  // namespace baton::agent
