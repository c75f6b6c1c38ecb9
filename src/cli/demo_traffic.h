#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "common/status.h"
#include "common/units.h"

namespace baton::cli {

/// Couriers that scan and track parcels, reconnect after errors, and remember each acknowledged scan.
class DemoTraffic {
 public:
  struct Verdict {
    size_t acknowledged_count = 0;
    /// The acknowledged scans that the database has.
    size_t found_count = 0;
    /// Scans whose connection failed before the reply, and how many of them committed.
    size_t unknown_count = 0;
    size_t committed_unknown_count = 0;
    /// Whether each parcel's counter equals its number of scans.
    bool is_consistent = false;
  };

  explicit DemoTraffic(std::string url) : url_(std::move(url)) {}
  ~DemoTraffic() { stop_couriers(); }

  /// Creates the tables and starts the couriers.
  Status start_couriers();
  /// Stops the couriers and compares their records with the database.
  StatusOr<Verdict> verify_scans();

  [[nodiscard]] size_t get_acknowledged_count();
  /// Returns the time since the last acknowledgement.
  [[nodiscard]] Duration get_current_gap();
  /// Returns the longest time without an acknowledgement since the previous call.
  Duration take_longest_gap();

 private:
  void run_courier(int courier_id);
  void record_scan(int64_t scan_id, bool is_acknowledged);
  void stop_couriers();

  const std::string url_;
  std::vector<std::thread> couriers_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<int64_t> next_scan_id_ = 1;

  std::mutex mutex_;
  std::vector<int64_t> acknowledged_ids_;
  std::vector<int64_t> unknown_ids_;
  TimePoint acknowledgement_time_;
  Duration longest_gap_{};
};

}  // namespace baton::cli
