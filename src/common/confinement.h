#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace baton {

/// Linux 5.19. Version 1 forbids every rename between directories.
inline constexpr int kMinimumLandlockVersion = 2;
/// Linux 6.12. Earlier versions do not confine signals, and a system call filter cannot tell a compute's own
/// processes from others.
inline constexpr int kCompleteLandlockVersion = 6;

/// Returns 0 if the kernel has no Landlock.
inline int get_landlock_version() {
  constexpr unsigned kVersionFlag = 1;
  return std::max(static_cast<int>(syscall(SYS_landlock_create_ruleset, nullptr, 0, kVersionFlag)), 0);
}

}  // namespace baton
