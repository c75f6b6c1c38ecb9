#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "common/units.h"

namespace baton::keeper {

class SimulatedCluster;

/// Runs the events of one process on the machine `machine_index`. It must outlive them.
class SimulatedProcess {
 public:
  SimulatedProcess(SimulatedCluster& cluster, size_t machine_index)
      : cluster_(cluster), machine_index_(machine_index) {}

  /// Runs `action` in this process, unless it has ended by then.
  void schedule(Duration delay, std::function<void()> action);
  /// Runs nothing in the process for `duration`, like SIGSTOP.
  void pause(Duration duration);

  [[nodiscard]] size_t get_machine_index() const { return machine_index_; }
  /// Changes whenever the process ends.
  [[nodiscard]] uint64_t get_process_number() const { return process_number_; }
  [[nodiscard]] bool is_isolated() const { return is_isolated_; }

 protected:
  /// Discards every scheduled action.
  void end_process();

  SimulatedCluster& cluster_;
  bool is_isolated_ = false;

 private:
  size_t machine_index_;
  uint64_t process_number_ = 0;
  /// What is due while the process is paused.
  std::optional<std::vector<std::function<void()>>> paused_actions_;
};

}  // namespace baton::keeper
