#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "agent/process/compute.h"
#include "agent/term/saved_state.h"

namespace baton::agent {

/// Decides when an idle primary can be suspended, and stops it so that no client is cut off.
class IdleMonitor {
 public:
  /// The state in which the compute was stopped.
  struct FinalState {
    Lsn commit_lsn;
    std::optional<proto::LoginVerifiers> logins;
  };

  IdleMonitor(const ProcessReaper& reaper, std::shared_ptr<Compute> compute, SqlConnection* connection,
              SavedState* saved_state)
      : reaper_(reaper), compute_(std::move(compute)), connection_(connection), saved_state_(saved_state) {}

  /// Call it after each probe. With a result, the postmaster is stopped by SIGSTOP, has no client and no
  /// unlogged data, and has committed its whole log: the caller kills it.
  Task<StatusOr<std::optional<FinalState>>> try_stop_compute();

 private:
  Task<StatusOr<bool>> is_idle_timeout_reached();
  /// Returns whether the round is complete or unnecessary.
  bool run_autovacuum_round();
  Task<StatusOr<std::optional<FinalState>>> read_final_state();

  const ProcessReaper& reaper_;
  std::shared_ptr<Compute> compute_;
  SqlConnection* connection_;
  SavedState* saved_state_;
  TimePoint sample_time_ = TimePoint::min();
  std::optional<TimePoint> idle_start_;
  std::string session_count_;
  std::optional<TimePoint> autovacuum_start_;
};

/// Returns whether an unlogged relation in `data_directory` may differ from its initial state.
bool has_unlogged_data(const std::filesystem::path& data_directory);

}  // namespace baton::agent
