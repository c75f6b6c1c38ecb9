#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "keeper/options.h"
#include "keeper/store/log.h"

namespace baton::keeper {

/// Sets Log::is_writer_silent. Time in which the keeper itself did not run is not counted, and logs that
/// are idle or already silent cost nothing.
class SilenceDetector {
 public:
  /// `handle_change` runs when a log becomes silent or stops being so.
  SilenceDetector(const Options& options, std::function<void(Log&)> handle_change)
      : options_(options), handle_change_(std::move(handle_change)) {}

  /// Starts the timer of a log that was read from disk; its writer needs time to reconnect.
  void add_restored_log(Log& log, TimePoint now);
  /// The holder of the promised term was heard.
  void record_message(Log& log, TimePoint now);
  /// Starts or stops the timer after the log's term, writer or membership has changed.
  void update_log(Log& log, TimePoint now);
  void tick(TimePoint now);

 private:
  void set_silent(Log& log, bool is_silent);

  const Options& options_;
  std::function<void(Log&)> handle_change_;
  absl::btree_map<TimelineId, Log*> monitored_logs_;
  std::optional<TimePoint> last_tick_time_;
};

}  // namespace baton::keeper
