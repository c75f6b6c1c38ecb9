#pragma once

#include "node/node.h"

namespace baton::node {

/// Classifies a disk by the results of consecutive probes. Performs no I/O and reads no clock.
class DiskClassifier {
 public:
  static constexpr Duration kProbeInterval = 2s;
  /// A verdict needs evidence for this long, and so does the end of the verdict "slow".
  static constexpr Duration kEvidenceDuration = 10s;
  static constexpr Duration kSlowLatency = 250ms;

  /// The current probe has been outstanding for a further `duration`.
  void record_wait(Duration duration) { wait_duration_ += duration; }
  void record_result(const Status& status, Duration latency);

  /// Returns an error while the disk hangs or fails its requests.
  [[nodiscard]] Status check_health() const;
  /// Returns an empty string unless the disk is slow.
  [[nodiscard]] std::string get_slow_reason() const;

 private:
  Duration wait_duration_{};
  Status error_;
  int error_count_ = 0;
  bool is_slow_ = false;
  /// The duration and number of the consecutive probes that contradict `is_slow_`.
  Duration contradiction_duration_{};
  int contradiction_count_ = 0;
};

/// Probes the disk of the data directory with a synced write and an uncached read, and answers
/// GetDiskHealthRequest. It belongs to the main event loop and lives until the process exits.
class DiskMonitor {
 public:
  explicit DiskMonitor(Node& node);

  [[nodiscard]] Status check_health() const { return classifier_.check_health(); }

 private:
  Task<> run_probes();
  Task<> run_probe();

  Node& node_;
  DiskClassifier classifier_;
  /// A hung disk blocks this thread.
  asio::thread_pool probe_pool_{1};
  AsyncCondition probe_finished_;
  bool is_probe_running_ = false;
};

}  // namespace baton::node
