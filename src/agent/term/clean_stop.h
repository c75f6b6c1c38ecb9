#pragma once

#include <memory>
#include <optional>

#include "agent/process/compute.h"

namespace baton::agent {

/// Drives the clean stops of one primary (compute/control/clean_stop.h). A stop is a lease: unless the
/// compute ends, it resumes a few seconds after the last request. If it has unlogged relations and a
/// successor knows of the stop, it restarts in a new term instead. Committed data never depends on this, only
/// on fencing.
class CleanStop : public std::enable_shared_from_this<CleanStop> {
 public:
  /// Unset for a suspension, which stops only a compute without active sessions.
  using Mode = std::optional<consensus::DrainOptions>;

  /// As in proto::StopPrimaryRequest. is_final applies if the request begins a stop, and the latest offer
  /// of disk space replaces earlier ones.
  struct Conditions {
    std::optional<uint64_t> usable_disk_bytes;
    bool can_increase_disk_bytes;
    bool is_final;
  };

  /// The longest wait of request_stop.
  static constexpr Duration kReplyDelay = 250ms;

  CleanStop(Context& context, std::shared_ptr<Compute> compute);

  /// Begins a stop or renews it, and waits briefly. Returns the final flush position, or nullopt while the
  /// stop is in progress. FailedPrecondition means that `mode` does not permit a stop now, DataLoss that
  /// a busy process or full keepers keep the compute from saving its unlogged relations, and
  /// ResourceExhausted that they are too large.
  Task<StatusOr<std::optional<Lsn>>> request_stop(Mode mode, Conditions conditions = {});

  /// Returns what the unlogged relations needed at the current stop's last check of the successor's disk.
  [[nodiscard]] uint64_t get_required_disk_bytes() const {
    return attempt_ ? attempt_->required_disk_bytes : 0;
  }

  /// Whether a stop has begun and has neither finished nor stalled.
  [[nodiscard]] bool is_in_progress() const { return attempt_ && !attempt_->result; }
  /// Whether the last stop is complete and the compute has not resumed. It stays true after the compute's
  /// end.
  [[nodiscard]] bool is_complete() const { return is_complete_; }

 private:
  struct Attempt {
    Mode mode;
    Conditions conditions;
    TimePoint lease_expiry;
    std::optional<StatusOr<Lsn>> result;
    bool has_notified_successor = false;
    /// When a request to a quorum of keepers last failed.
    TimePoint quorum_failure_time;
    uint64_t required_disk_bytes = 0;

    [[nodiscard]] bool lacks_disk_space() const {
      return required_disk_bytes > conditions.usable_disk_bytes.value_or(UINT64_MAX);
    }
    [[nodiscard]] bool awaits_disk_space() const {
      return lacks_disk_space() && conditions.can_increase_disk_bytes;
    }
  };

  static Task<> run_attempt(std::shared_ptr<CleanStop> self);
  static Task<> watch_keepers(std::shared_ptr<CleanStop> self, std::shared_ptr<Attempt> attempt);
  Task<StatusOr<Lsn>> stop_compute(Mode mode, Conditions conditions);
  Task<Status> check_successor_disk(proto::ControlStatus measurement);
  Task<Status> resume_compute();
  [[nodiscard]] bool is_waiting_for_keepers() const;
  Status handle_stall(int interval_count);

  Context& context_;
  std::shared_ptr<Compute> compute_;
  /// No command is abandoned, so a resumption cannot overtake its stop.
  SqlConnection connection_;
  std::shared_ptr<Attempt> attempt_;
  bool has_sent_stop_ = false;
  /// The last stop could not pause a process.
  bool has_pause_failed_ = false;
  bool is_resuming_ = false;
  bool is_complete_ = false;
  AsyncCondition changed_;
};

}  // namespace baton::agent
