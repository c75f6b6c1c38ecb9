#pragma once

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace baton::pageserver {

/// While it exists, the calling thread preempts no other thread when it wakes, and its disk requests have the
/// lowest best-effort priority. Unlike niceness, an unprivileged process can undo both, so a job that falls
/// behind runs without. In the idle class, mq-deadline would hold each request for up to 10 s on a busy disk.
class LowPriority {
 public:
  explicit LowPriority(bool is_enabled) : is_enabled_(is_enabled) {
    set_priority(SCHED_BATCH, kLowIoPriority);
  }
  LowPriority(const LowPriority&) = delete;
  ~LowPriority() { set_priority(SCHED_OTHER, 0); }

 private:
  /// From <linux/ioprio.h>, which is not valid C++.
  static constexpr int kLowIoPriority = 2 << 13 | 7;
  static constexpr int kThreadTarget = 1;

  void set_priority(int policy, int io_priority) const {
    if (!is_enabled_) return;
    const sched_param parameters{};
    ::sched_setscheduler(0, policy, &parameters);
    ::syscall(SYS_ioprio_set, kThreadTarget, 0, io_priority);
  }

  bool is_enabled_;
};

}  // namespace baton::pageserver
