#include "sql_client/interruption.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <system_error>

namespace baton {
namespace {

std::atomic<int> received_signal = 0;
std::atomic<pid_t> child_pid = 0;
bool is_interruptible = false;

void terminate_child() {
  if (const pid_t pid = child_pid; pid != 0) kill(pid, SIGTERM);
}

void handle_signal(int signal_number) {
  received_signal = signal_number;
  terminate_child();
}

}  // namespace

SignalGuard::SignalGuard() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    previous_handlers_[signal_number] = std::signal(signal_number, handle_signal);
    // As under nohup.
    if (previous_handlers_[signal_number] == SIG_IGN) std::signal(signal_number, SIG_IGN);
  }
}

SignalGuard::~SignalGuard() {
  for (const auto& [signal_number, handler] : previous_handlers_) std::signal(signal_number, handler);
}

Status run_interruptibly(const std::function<Status()>& operation) {
  is_interruptible = true;
  const absl::Cleanup reset_flag = [] { is_interruptible = false; };
  try {
    const Status status = operation();
    return status.ok() || received_signal == 0 ? status : check_interruption();
  } catch (const std::system_error& error) {
    return absl::CancelledError(error.what());
  }
}

Status check_interruption() {
  if (!is_interruptible || received_signal == 0) return OkStatus();
  return make_error(StatusCode::kCancelled, "interrupted by signal {}", received_signal.load());
}

void set_interruptible_child(pid_t pid) {
  child_pid = pid;
  if (received_signal != 0) terminate_child();
}

}  // namespace baton
