#pragma once

#include <deque>
#include <optional>

#include "common/ids.h"
#include "common/units.h"

namespace baton::consensus {

/// Summarizes the last second of a sequence of probes. Performs no I/O and reads no clock.
class LatencyWindow {
 public:
  void begin_probe(TimePoint now) { probe_start_ = now; }
  /// `excluded` is the part of the probe's duration in which the prober waited for a CPU.
  void end_probe(TimePoint now, Duration excluded = {});

  /// Returns about the 90th percentile, which packet loss raises as much as delay does, or the age of an
  /// unanswered probe if that is higher. Unset before the first probe.
  [[nodiscard]] std::optional<Duration> get_latency(TimePoint now) const;

 private:
  struct Sample {
    TimePoint start;
    Duration latency;
  };

  std::deque<Sample> samples_;
  std::optional<TimePoint> probe_start_;
};

struct MachineLatency {
  /// To the slowest keeper of a tenant's fastest quorum.
  Duration network{};
  Duration disk{};
};

/// Returns whether any other machine could be measurably better.
bool is_suspect(MachineLatency latency);

/// Decides when a candidate replaces a primary whose machine is slower than its own. It compares the two
/// machines at the same time, so a cause that they share moves nothing. Performs no I/O and reads no clock.
class DegradationPolicy {
 public:
  enum class Cause { kNetwork, kDisk };

  /// `rank` is this agent's among the successors. With a result, the driver verifies that its machine has the
  /// capacity for the primary's load, which may itself be what slows the primary's machine, and then calls
  /// handle_capacity_result.
  std::optional<Cause> handle_report(Term term, MachineLatency primary, std::optional<MachineLatency> own,
                                     size_t rank, TimePoint now);
  /// If `has_capacity`, the driver replaces the primary.
  void handle_capacity_result(bool has_capacity, TimePoint now);

 private:
  /// Compares one resource.
  class Comparison {
   public:
    /// Returns for how long the primary's latency has exceeded the own one in every report.
    Duration add_report(Duration primary, Duration own, Duration margin, TimePoint now);
    void interrupt() { start_.reset(); }

   private:
    std::optional<TimePoint> start_;
    /// Recent own latencies, of which the highest counts.
    std::deque<std::pair<TimePoint, Duration>> own_latencies_;
  };

  Comparison network_;
  Comparison disk_;
  Term term_;
  TimePoint report_time_;
  TimePoint next_verdict_time_ = TimePoint::min();
  std::deque<TimePoint> takeover_times_;
};

}  // namespace baton::consensus
