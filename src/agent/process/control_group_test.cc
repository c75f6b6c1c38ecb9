#include "agent/process/control_group.h"

#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "common/process.h"
#include "common/testing.h"

namespace baton::agent {
namespace {

namespace fs = std::filesystem;

std::string read_line(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

/// A machine may bind its controllers to version 1, so the next test runs in User-mode Linux.
TEST(ControlGroupTest, WorksOnKernelWithVersion2) {
  const TemporaryDirectory directory;
  const fs::path script_path = directory.get_path() / "init";
  std::ofstream(script_path) << fmt::format(R"(#!/bin/sh
    mount -t proc proc /proc && mount -t sysfs sysfs /sys && mount -t cgroup2 cgroup /sys/fs/cgroup
    cd /sys/fs/cgroup && echo +cpu +memory > cgroup.subtree_control && mkdir -p service/compute-old/system
    sh -c 'echo $$ > service/cgroup.procs && exec "$0" "$@"' '{}' \
      --gtest_also_run_disabled_tests --gtest_color=no --gtest_filter='ControlGroupTest.DISABLED_*'
    echo o > /proc/sysrq-trigger && sleep 10)",
                                            fs::read_symlink("/proc/self/exe").string());
  fs::permissions(script_path, fs::perms::owner_all);

  const StatusOr<std::string> output =
      run_process({.arguments = {"/usr/bin/linux.uml", "mem=256M", "rootfstype=hostfs", "ro", "quiet",
                                 "con=null", "con0=null,fd:1", "uml_dir=" + directory.get_path().string(),
                                 "init=" + script_path.string()}});

  ASSERT_OK(output.status());
  EXPECT_THAT(*output, testing::HasSubstr("[  PASSED  ] 1 test."));
}

TEST(ControlGroupTest, DISABLED_Version2LimitsComputeAndRemovesItsGroup) {
  const fs::path service = "/sys/fs/cgroup/service";
  const StatusOr<DelegatedGroup> parent = claim_delegated_group();
  ASSERT_OK(parent.status());
  EXPECT_EQ(read_line("/proc/self/cgroup"), "0::/service/agent");
  EXPECT_FALSE(fs::exists(service / "compute-old"));
  const pid_t pid = fork();
  if (pid == 0) {
    raise(SIGSTOP);
    const void* memory =
        mmap(nullptr, 64 * kMiB, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    _exit(memory == MAP_FAILED ? 1 : 0);
  }
  int wait_status = 0;
  waitpid(pid, &wait_status, WUNTRACED);

  asio::io_context context;
  {
    const ComputeGroup group(context.get_executor(), *parent, "new");
    group.set_limits(800, 16 * kMiB);
    group.add_processes(pid, {});
    context.run();
    EXPECT_EQ(read_line(service / "compute-new/cpu.weight"), "800");
    EXPECT_EQ(read_line(service / "compute-new/system/cpu.weight"), "100");
    EXPECT_EQ(read_line(fmt::format("/proc/{}/cgroup", pid)), "0::/service/compute-new/backends");
    kill(pid, SIGCONT);
    waitpid(pid, &wait_status, 0);
    EXPECT_TRUE(testing::KilledBySignal(SIGKILL)(wait_status));
  }
  context.restart();
  context.run();
  EXPECT_FALSE(fs::exists(service / "compute-new"));
}

}  // namespace
}  // namespace baton::agent
