#include "agent/process/memory_limit.h"

#include <sys/wait.h>

#include <csignal>

#include "common/testing.h"
#include "common/units.h"

namespace baton::agent {
namespace {

TEST(MemoryLimitTest, CountsInheritedPagesOnceAndSparesSystemProcesses) {
  const std::string inherited_bytes = generate_random_bytes(16 * kMiB);
  const uint64_t resident_bytes = read_proc_size_bytes("/proc/self/status", "RssAnon:", 0);
  ASSERT_GE(resident_bytes, inherited_bytes.size());
  std::vector<pid_t> pids(5);
  for (pid_t& pid : pids) {
    pid = fork();
    ASSERT_GE(pid, 0);
    if (pid == 0) _exit(pause());
  }

  EXPECT_EQ(enforce_memory_limit(getpid(), {}, 2 * resident_bytes), 0);
  EXPECT_EQ(enforce_memory_limit(getpid(), std::span(pids).first(2), 1), 3);

  for (const pid_t pid : pids) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
}

}  // namespace
}  // namespace baton::agent
