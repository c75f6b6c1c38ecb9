#include <absl/flags/flag.h>
#include <absl/flags/parse.h>

#include "simulation/operations/schedule.h"

ABSL_FLAG(uint64_t, seed, 0, "Runs only this schedule, and prints its transactions");
ABSL_FLAG(uint64_t, count, 1000, "The number of schedules");

int main(int argument_count, char** arguments) {
  absl::ParseCommandLine(argument_count, arguments);
  const uint64_t only_seed = absl::GetFlag(FLAGS_seed);
  const uint64_t last_seed = only_seed != 0 ? only_seed : absl::GetFlag(FLAGS_count);
  std::map<std::string, uint64_t> counts;
  for (uint64_t seed = std::max<uint64_t>(only_seed, 1); seed <= last_seed; ++seed) {
    const baton::Status status = baton::operation_simulation::run_schedule(seed, only_seed != 0, counts);
    if (status.ok()) continue;
    fmt::print(stderr, "seed {}: {}\n", seed, status);
    return 1;
  }
  for (const auto& [outcome, count] : counts) fmt::print("{}: {}\n", outcome, count);
  return 0;
}
