#include "compute/system_calls.h"

#include <fcntl.h>
#include <linux/netlink.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include "common/system_call_filter.h"

namespace baton::compute {
namespace {

constexpr uint32_t kAllow = SystemCallFilter::kAllow;
constexpr uint64_t kSocketTypeMask = 0xf;
constexpr uint64_t kNamespaceFlags =
    CLONE_NEWCGROUP | CLONE_NEWIPC | CLONE_NEWNET | CLONE_NEWNS | CLONE_NEWPID | CLONE_NEWUSER | CLONE_NEWUTS;

/// Landlock governs those of these that change anything. It does not govern modes, owners, times, extended
/// attributes, file flags, locks or change notifications, so the calls for those are absent.
constexpr const char* kPathCalls =
    "access chdir creat execve execveat faccessat faccessat2 fchdir getcwd link linkat lstat mkdir mkdirat "
    "newfstatat open openat openat2 readlink readlinkat rename renameat renameat2 rmdir stat statfs statx "
    "truncate umask unlink unlinkat";
constexpr const char* kDescriptorCalls =
    "close close_range copy_file_range dup dup2 dup3 epoll_create epoll_create1 epoll_ctl epoll_pwait "
    "epoll_pwait2 epoll_wait eventfd eventfd2 fadvise64 fallocate fdatasync fstat fstatfs fsync ftruncate "
    "getdents getdents64 lseek memfd_create pipe pipe2 poll ppoll pread64 preadv preadv2 pselect6 pwrite64 "
    "pwritev pwritev2 read readahead readv select sendfile signalfd signalfd4 splice sync_file_range "
    "timerfd_create timerfd_gettime timerfd_settime write writev";
constexpr const char* kSocketCalls =
    "accept accept4 bind connect getpeername getsockname getsockopt listen recvfrom recvmmsg recvmsg "
    "sendmmsg sendmsg sendto setsockopt shutdown";
constexpr const char* kMemoryCalls =
    "brk futex futex_waitv get_mempolicy madvise mbind membarrier mincore mmap mprotect mremap msync munmap";
constexpr const char* kSharedMemoryCalls = "shmat shmctl shmget";
/// Landlock limits the receivers of signals.
constexpr const char* kSignalCalls =
    "kill pause pidfd_open pidfd_send_signal restart_syscall rt_sigaction rt_sigpending rt_sigprocmask "
    "rt_sigreturn rt_sigsuspend rt_sigtimedwait sigaltstack tgkill tkill";
constexpr const char* kTimeCalls =
    "alarm clock_getres clock_gettime clock_nanosleep getitimer gettimeofday nanosleep setitimer time "
    "timer_create timer_delete timer_gettime timer_settime times";
constexpr const char* kProcessCalls =
    "arch_prctl capget exit exit_group fork getcpu getegid geteuid getgid getgroups getpgid getpgrp getpid "
    "getppid getpriority getrandom getresgid getresuid getrlimit getrusage getsid gettid getuid prctl rseq "
    "sched_getaffinity sched_getattr sched_getparam sched_getscheduler sched_yield seccomp set_robust_list "
    "set_tid_address setgid setpgid setresgid setresuid setrlimit setsid setuid shmdt sysinfo uname vfork "
    "wait4 waitid";

scmp_arg_cmp match(unsigned index, uint64_t value) { return SystemCallFilter::match_argument(index, value); }

/// These calls can otherwise name any process of the user.
void allow_calls_on_self(SystemCallFilter& filter) {
  filter.add_rules(kAllow, "prlimit64 sched_setaffinity sched_setattr sched_setscheduler", {match(0, 0)});
  filter.add_rules(kAllow, "setpriority", {match(0, PRIO_PROCESS), match(1, 0)});
}

/// Landlock's port rule covers TCP alone, and it does not govern connections to Unix sockets by path.
void allow_sockets(SystemCallFilter& filter) {
  const auto match_type = [](int type) { return SystemCallFilter::match_argument(1, type, kSocketTypeMask); };
  for (const int family : {AF_INET, AF_INET6}) {
    for (const auto& [type, protocol] : {std::pair(SOCK_STREAM, IPPROTO_TCP), {SOCK_DGRAM, IPPROTO_UDP}}) {
      filter.add_rules(kAllow, "socket", {match(0, family), match_type(type), match(2, 0)});
      filter.add_rules(kAllow, "socket", {match(0, family), match_type(type), match(2, protocol)});
    }
  }
  // getaddrinfo lists the machine's addresses.
  filter.add_rules(kAllow, "socket", {match(0, AF_NETLINK), match(2, NETLINK_ROUTE)});
  // Unlike a datagram socket, these cannot be given another peer.
  for (const int type : {SOCK_STREAM, SOCK_SEQPACKET})
    filter.add_rules(kAllow, "socketpair", {match(0, AF_UNIX), match_type(type)});
}

void allow_descriptor_controls(SystemCallFilter& filter) {
  for (const int command : {F_DUPFD, F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_SETPIPE_SZ})
    filter.add_rules(kAllow, "fcntl", {match(1, command)});
  for (const int request : {FIOCLEX, FIONCLEX, FIONBIO, FIONREAD, TCGETS, TIOCGWINSZ, TIOCOUTQ})
    filter.add_rules(kAllow, "ioctl", {match(1, request)});
}

Status install_filter(SystemCallFilter& filter) {
  const int error_number = filter.install_rules();
  return error_number == 0 ? OkStatus() : make_errno_error(error_number, "cannot install a seccomp filter");
}

}  // namespace

Status restrict_system_calls() {
  SystemCallFilter filter(SystemCallFilter::kRefuse);
  for (const char* call_names : {kPathCalls, kDescriptorCalls, kSocketCalls, kMemoryCalls, kSharedMemoryCalls,
                                 kSignalCalls, kTimeCalls, kProcessCalls}) {
    filter.add_rules(kAllow, call_names);
  }
  allow_calls_on_self(filter);
  allow_sockets(filter);
  allow_descriptor_controls(filter);
  filter.add_rules(kAllow, "clone", {SystemCallFilter::match_argument(0, 0, kNamespaceFlags)});
  // A filter cannot read the flags of clone3. After ENOSYS the C library calls clone.
  filter.add_rules(SCMP_ACT_ERRNO(ENOSYS), "clone3");
  // ls and cp accept this error silently.
  filter.add_rules(SCMP_ACT_ERRNO(EOPNOTSUPP),
                   "fgetxattr flistxattr getxattr lgetxattr listxattr llistxattr");
  // PostgreSQL calls chmod only for a tablespace location that does not exist, and must report it as such.
  filter.add_rules(SCMP_ACT_ERRNO(ENOENT), "chmod");
  return install_filter(filter);
}

Status refuse_shared_memory_calls() {
  SystemCallFilter filter(kAllow);
  filter.add_rules(SystemCallFilter::kRefuse, kSharedMemoryCalls);
  return install_filter(filter);
}

}  // namespace baton::compute
