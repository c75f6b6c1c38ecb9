#pragma once

#include <linux/audit.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <vector>

// Header-only, so that the redo module needs no library.
namespace baton {

/// Linux 5.19. Version 1 forbids every rename between directories.
inline constexpr int kMinimumLandlockVersion = 2;

/// Returns 0 if the kernel has no Landlock.
inline int get_landlock_version() {
  constexpr unsigned kVersionFlag = 1;
  return std::max(static_cast<int>(syscall(SYS_landlock_create_ruleset, nullptr, 0, kVersionFlag)), 0);
}

inline constexpr sock_filter kAllowCall = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
inline constexpr sock_filter kRefuseCall = BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM);

/// Applies `rules`, which start with the system call's number loaded, to this process and its descendants.
/// Calls through another architecture's interface are refused. Sets errno on failure.
inline bool install_system_call_filter(const std::vector<sock_filter>& rules) {
#if defined(__aarch64__)
  constexpr uint32_t kArchitecture = AUDIT_ARCH_AARCH64;
#else
  constexpr uint32_t kArchitecture = AUDIT_ARCH_X86_64;
#endif
  constexpr uint32_t kFirstX32Number = 0x40000000;
  std::vector<sock_filter> program = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, arch)),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kArchitecture, 0, 2),
                                      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kFirstX32Number, 0, 1),
                                      kRefuseCall};
  program.insert(program.end(), rules.begin(), rules.end());
  const sock_fprog filter{static_cast<uint16_t>(program.size()), program.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

}  // namespace baton
