#include "keeper/testing/simulated_process.h"

#include "keeper/testing/simulated_cluster.h"

namespace baton::keeper {

void SimulatedProcess::schedule(Duration delay, std::function<void()> action) {
  cluster_.schedule(delay, [this, process_number = process_number_, action = std::move(action)] {
    if (process_number != process_number_) return;
    paused_actions_ ? paused_actions_->push_back(action) : action();
  });
}

void SimulatedProcess::pause(Duration duration) {
  if (paused_actions_) return;
  paused_actions_.emplace();
  cluster_.schedule(duration, [this, process_number = process_number_] {
    if (process_number != process_number_) return;
    const auto actions = *std::exchange(paused_actions_, std::nullopt);
    for (const auto& action : actions) {
      if (process_number == process_number_) action();
    }
  });
}

void SimulatedProcess::end_process() {
  ++process_number_;
  paused_actions_.reset();
}

}  // namespace baton::keeper
