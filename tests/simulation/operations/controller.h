#pragma once

#include "simulation/operations/world.h"

namespace baton::operation_simulation {

/// One process of a controller: the production executor, with simulated I/O.
class Controller : public controller::OperationEnvironment, public Process {
 public:
  using Directory = std::map<std::string, Controller*>;

  /// Replaces the entry of `id` in `directory`, and starts the background loops.
  Controller(World& world, Directory& directory, const std::string& id);

  Task<> submit_operation(proto::Operation operation);

  int64_t get_time_us() override { return world_.time_us; }
  controller::ClockReadings read_clocks() override {
    const int64_t time_us = get_time_us();
    return {.cluster_us = time_us, .earliest_us = time_us, .latest_us = time_us};
  }
  uint64_t generate_id() override { return world_.random() | 1; }
  Task<> wait_for_notification(Duration timeout) override { return world_.sleep_for(this, timeout); }
  void notify_waiters() override {}
  Task<StatusOr<std::optional<catalog::KeyValue>>> read_key(std::string key) override;
  Task<StatusOr<catalog::KeyRange>> read_prefix(std::string prefix) override;
  Task<Status> commit_writes(std::vector<catalog::ConditionalWrite> writes,
                             std::vector<catalog::RevisionCondition> conditions) override;
  Task<bool> is_executor_running(proto::Operation operation) override;
  Task<Status> run_effect(controller::Effect effect, const controller::Records* records,
                          controller::Observations* observations) override;

 private:
  /// One message, which is delayed and can be lost.
  Task<Status> send_message();
  Task<> commit_later(std::vector<catalog::ConditionalWrite> writes,
                      std::vector<catalog::RevisionCondition> conditions);
  Status apply_effect(controller::Effect effect, const controller::Records& records,
                      controller::Observations& observations);
  Status plan_timeline(const controller::Records& records, controller::Observations& observations);
  Task<> reconcile_operations();
  Task<> advance_timelines();

  World& world_;
  Directory& directory_;
  controller::OperationExecutor executor_;
};

/// With this value of a setting, no compute starts.
inline constexpr const char* kFatalValue = "fatal";

}  // namespace baton::operation_simulation
