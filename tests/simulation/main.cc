// Runs many schedules on several threads, or one schedule with its trace.

#include <absl/flags/flag.h>
#include <absl/flags/parse.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "simulation/schedule.h"

ABSL_FLAG(uint64_t, seed, 0, "The first seed");
ABSL_FLAG(uint64_t, count, 1, "The number of schedules; a single schedule prints its trace");
ABSL_FLAG(uint32_t, seconds, 3, "Simulated seconds of faults per schedule");
ABSL_FLAG(uint32_t, threads, 1, "The number of threads");
ABSL_FLAG(uint64_t, max_failures, 1, "Stops after this many failed schedules");

namespace baton::simulation {
namespace {

struct Summary {
  uint64_t schedule_count = 0;
  uint64_t failure_count = 0;
  /// The longest recovery, and its seed.
  std::pair<Duration, uint64_t> max_recovery;
  Counters counters;
};

Summary run_schedules() {
  Summary summary;
  std::mutex mutex;
  std::atomic<uint64_t> next_index = 0;
  const std::chrono::seconds fault_duration(absl::GetFlag(FLAGS_seconds));
  const auto run_thread = [&] {
    for (uint64_t index = next_index++; index < absl::GetFlag(FLAGS_count); index = next_index++) {
      const uint64_t seed = absl::GetFlag(FLAGS_seed) + index;
      const ScheduleResult result = run_schedule(seed, fault_duration);
      const std::scoped_lock lock(mutex);
      ++summary.schedule_count;
      summary.max_recovery = std::max(summary.max_recovery, {result.recovery_time, seed});
      summary.counters["recovery_over_5s"] += result.recovery_time > 5s;
      summary.counters["recovery_over_7s"] += result.recovery_time > 7s;
      for (const auto& [name, count] : result.counters) summary.counters[name] += count;
      if (!result.violation.empty()) {
        ++summary.failure_count;
        fmt::print(stderr, "seed {} with {} s of faults: {}\n", seed, fault_duration.count(),
                   result.violation);
      }
      if (summary.failure_count >= absl::GetFlag(FLAGS_max_failures)) return;
    }
  };
  std::vector<std::thread> threads(absl::GetFlag(FLAGS_threads));
  for (std::thread& thread : threads) thread = std::thread(run_thread);
  for (std::thread& thread : threads) thread.join();
  return summary;
}

}  // namespace
}  // namespace baton::simulation

int main(int argument_count, char** arguments) {
  absl::ParseCommandLine(argument_count, arguments);
  spdlog::set_pattern("%v");
  spdlog::set_level(absl::GetFlag(FLAGS_count) == 1 ? spdlog::level::debug : spdlog::level::off);
  const auto summary = baton::simulation::run_schedules();
  for (const auto& [name, count] : summary.counters) fmt::print("{:>12} {}\n", count, name);
  fmt::print("{} schedules, {} failed, longest recovery {:.2f} s (seed {})\n", summary.schedule_count,
             summary.failure_count, baton::to_seconds(summary.max_recovery.first),
             summary.max_recovery.second);
  return summary.failure_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}
