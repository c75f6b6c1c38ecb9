#include "agent/health/memory_status.h"

#include <fstream>

#include "common/testing.h"
#include "common/units.h"

namespace baton::agent {
namespace {

class MemoryStatusTest : public testing::Test {
 protected:
  void SetUp() override { write_file("proc/meminfo", "MemTotal: 1000 kB\nMemAvailable: 800 kB\n"); }

  void write_file(const std::filesystem::path& path, const std::string& content) {
    std::filesystem::create_directories(root.get_path() / path.parent_path());
    std::ofstream(root.get_path() / path) << content;
  }

  void expect_status(uint64_t size_bytes, uint64_t available_bytes) {
    const MemoryStatus status = read_memory_status(root.get_path());
    EXPECT_EQ(status.size_bytes, size_bytes);
    EXPECT_EQ(status.available_bytes, available_bytes);
  }

  TemporaryDirectory root;
};

TEST_F(MemoryStatusTest, UsesTheMachineWithoutAGroup) { expect_status(1000 * kKiB, 800 * kKiB); }

TEST_F(MemoryStatusTest, UsesTheLimitOfAnAncestorInVersion2) {
  write_file("proc/self/cgroup", "0::/service/agent\n");
  write_file("sys/fs/cgroup/service/agent/memory.max", "max\n");
  write_file("sys/fs/cgroup/service/memory.max", "5000\n");
  write_file("sys/fs/cgroup/service/memory.current", "4900\n");
  write_file("sys/fs/cgroup/service/memory.stat", "shmem 3000\nactive_file 200\ninactive_file 30\n");
  expect_status(5000, 330);
}

TEST_F(MemoryStatusTest, CountsThePageCacheOfDescendantsInVersion1) {
  write_file("proc/self/cgroup", "4:memory:/agent\n1:cpu:/other\n0::/\n");
  write_file("sys/fs/cgroup/memory/agent/memory.limit_in_bytes", "5000\n");
  write_file("sys/fs/cgroup/memory/agent/memory.usage_in_bytes", "5000\n");
  write_file("sys/fs/cgroup/memory/agent/memory.stat", "active_file 1\ntotal_active_file 200\n");
  expect_status(5000, 200);
}

}  // namespace
}  // namespace baton::agent
