#pragma once

#include <memory>
#include <optional>
#include <string>

#include "agent/term/clean_stop.h"
#include "agent/term/saved_state.h"

namespace baton::agent {

/// Returns the time after which, with Compute::set_autovacuum_expedited, every database has had a worker.
Duration get_autovacuum_round_duration(const Compute& compute);

/// Decides when an idle primary can be suspended, and stops it so that no client is cut off.
class IdleMonitor {
 public:
  IdleMonitor(std::shared_ptr<Compute> compute, std::shared_ptr<CleanStop> clean_stop,
              SavedState* saved_state)
      : compute_(std::move(compute)), clean_stop_(std::move(clean_stop)), saved_state_(saved_state) {}

  /// Call it periodically. With a result, the compute has no session and has stopped cleanly at that
  /// position: the caller kills it at once.
  Task<StatusOr<std::optional<Lsn>>> try_stop_compute();
  /// While this holds, the caller expedites autovacuum.
  [[nodiscard]] bool is_waiting_for_autovacuum() const;

 private:
  Task<StatusOr<bool>> is_idle_timeout_reached();
  /// Returns whether the round is complete or unnecessary.
  bool run_autovacuum_round();
  Task<StatusOr<Lsn>> wait_for_clean_stop();

  std::shared_ptr<Compute> compute_;
  std::shared_ptr<CleanStop> clean_stop_;
  SavedState* saved_state_;
  TimePoint sample_time_ = TimePoint::min();
  std::optional<TimePoint> idle_start_;
  uint64_t client_event_count_ = 0;
  std::optional<TimePoint> autovacuum_end_time_;
};

}  // namespace baton::agent
