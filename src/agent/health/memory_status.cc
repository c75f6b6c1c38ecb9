#include "agent/health/memory_status.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "agent/process/memory_limit.h"

namespace baton::agent {
namespace {

namespace fs = std::filesystem;

/// The file names of a version of the memory controller, and the prefix of its hierarchical statistics.
struct ControllerNames {
  const char* limit;
  const char* usage;
  std::string_view statistics_prefix;
};

constexpr ControllerNames kVersion1Names{"memory.limit_in_bytes", "memory.usage_in_bytes", "total_"};
constexpr ControllerNames kVersion2Names{"memory.max", "memory.current", ""};

/// Returns 0 for a missing file and for the value "max".
uint64_t read_number(const fs::path& path) {
  uint64_t number = 0;
  std::ifstream(path) >> number;
  return number;
}

void apply_group_limit(const fs::path& directory, const ControllerNames& names, uint64_t machine_bytes,
                       MemoryStatus& status) {
  const uint64_t limit_bytes = read_number(directory / names.limit);
  if (limit_bytes == 0 || limit_bytes >= machine_bytes) return;
  uint64_t used_bytes = read_number(directory / names.usage);
  std::ifstream statistics(directory / "memory.stat");
  const std::string prefix(names.statistics_prefix);
  std::string key;
  for (uint64_t size_bytes = 0; statistics >> key >> size_bytes;) {
    if (key == prefix + "active_file" || key == prefix + "inactive_file" || key == "slab_reclaimable")
      used_bytes -= std::min(used_bytes, size_bytes);
  }
  status.size_bytes = std::min(status.size_bytes, limit_bytes);
  status.available_bytes = std::min(status.available_bytes, limit_bytes - std::min(limit_bytes, used_bytes));
}

}  // namespace

MemoryStatus read_memory_status(const fs::path& root) {
  const uint64_t machine_bytes = read_proc_size_bytes(root / "proc/meminfo", "MemTotal:", UINT64_MAX);
  MemoryStatus status{machine_bytes,
                      read_proc_size_bytes(root / "proc/meminfo", "MemAvailable:", UINT64_MAX)};
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // The fields are the hierarchy's number, its version 1 controllers and the group's path.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3 || (!fields[1].empty() && fields[1] != "memory")) continue;
    const ControllerNames& names = fields[1].empty() ? kVersion2Names : kVersion1Names;
    fs::path directory = root / "sys/fs/cgroup" / fields[1];
    apply_group_limit(directory, names, machine_bytes, status);
    for (const fs::path& name : fs::path(fields[2]).relative_path())
      apply_group_limit(directory /= name, names, machine_bytes, status);
  }
  return status;
}

}  // namespace baton::agent
