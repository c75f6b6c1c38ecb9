#pragma once

#include <sys/types.h>

#include <csignal>
#include <functional>
#include <map>

#include "common/status.h"

namespace baton {

/// While it exists, SIGINT, SIGTERM, SIGHUP and SIGPIPE do not end the process, so that a command can undo
/// its work.
class SignalGuard {
 public:
  SignalGuard();
  SignalGuard(const SignalGuard&) = delete;
  ~SignalGuard();

 private:
  std::map<int, sighandler_t> previous_handlers_;
};

/// Runs `operation`, in which check_interruption fails once a SignalGuard has received a signal. A failure to
/// print, as to a closed terminal, also becomes an error.
Status run_interruptibly(const std::function<Status()>& operation);

/// Returns OK outside run_interruptibly.
Status check_interruption();

/// A signal also sends SIGTERM to this child process; 0 selects none.
void set_interruptible_child(pid_t pid);

}  // namespace baton
