#pragma once

#include <string>

#include "wal/ingest/cluster_state.h"

namespace baton::wal {

/// The records that turn the end of a log into a clean shutdown, from which PostgreSQL starts without replay.
struct TermStart {
  /// Continues the log at StartupState::log_end. Every prefix that ends at a page boundary is a valid log.
  std::string wal;
  /// The last record. Its redo field is its own start.
  CheckPoint checkpoint;
};

/// Closes a partial record, aborts the reserved transaction ids that have no record, and adds a checkpoint.
StatusOr<TermStart> build_term_start(const StartupState& state, int64_t unix_time_us);

}  // namespace baton::wal
