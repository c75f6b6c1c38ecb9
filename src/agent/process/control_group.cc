#include "agent/process/control_group.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <set>

#include "catalog/tenant_size.h"
#include "common/file.h"
#include "common/process.h"

namespace baton::agent {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMountDirectory = "/sys/fs/cgroup";
constexpr std::string_view kComputePrefix = "compute-";
/// The value of cpu.shares that corresponds to the default cpu.weight.
constexpr uint32_t kDefaultCpuShares = 1024;
constexpr uint32_t kAgentCpuWeight = 4 * catalog::kDefaultCpuWeight;
constexpr Duration kRemovalRetryDelay = 200ms;

/// Returns an empty set if `path` cannot be read.
std::set<std::string> read_words(const fs::path& path) {
  std::ifstream file(path);
  return {std::istream_iterator<std::string>(file), {}};
}

Status write_value(const fs::path& path, const std::string& value) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY));
  // ESRCH: the process has exited.
  if (::write(file.get(), value.data(), value.size()) >= 0 || errno == ESRCH) return OkStatus();
  return make_errno_error(errno, fmt::format("cannot write {:?} to {}", value, path.string()));
}

Status create_group(const fs::path& directory) {
  if (::mkdir(directory.c_str(), 0755) == 0 || errno == EEXIST) return OkStatus();
  return make_errno_error(errno, "cannot create the control group " + directory.string());
}

/// Returns false while the group has processes.
bool remove_compute_group(const fs::path& directory) {
  ::rmdir((directory / "system").c_str());
  ::rmdir((directory / "backends").c_str());
  return ::rmdir(directory.c_str()) == 0 || errno != EBUSY;
}

Task<> remove_when_empty(fs::path directory) {
  while (!remove_compute_group(directory)) co_await sleep_for(kRemovalRetryDelay);
}

Status move_process(pid_t pid, const fs::path& directory) {
  return write_value(directory / "cgroup.procs", std::to_string(pid));
}

Status set_cpu_weight(const DelegatedGroup& group, const fs::path& child, uint32_t weight) {
  if (!group.is_version_1) return write_value(group.directory / child / "cpu.weight", std::to_string(weight));
  return write_value(group.directory / child / "cpu.shares",
                     std::to_string(weight * kDefaultCpuShares / catalog::kDefaultCpuWeight));
}

StatusOr<DelegatedGroup> find_own_group() {
  for (const std::string& line : read_words("/proc/self/cgroup")) {
    // The fields are the hierarchy's number, its version 1 controllers and the group's path.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const fs::path directory = fs::path(kMountDirectory) / fields[1] / fs::path(fields[2]).relative_path();
    const std::set<std::string> version_1_controllers = absl::StrSplit(fields[1], ',');
    if (version_1_controllers.contains("cpu")) return DelegatedGroup{directory, true, false};
    const std::set<std::string> controllers = read_words(directory / "cgroup.controllers");
    if (controllers.contains("cpu")) return DelegatedGroup{directory, false, controllers.contains("memory")};
  }
  return absl::FailedPreconditionError("the agent's control group has no cpu controller");
}

}  // namespace

StatusOr<DelegatedGroup> claim_delegated_group() {
  ASSIGN_OR_RETURN(DelegatedGroup group, find_own_group());
  if (read_words(group.directory / "cgroup.procs") != std::set{std::to_string(getpid())}) {
    return make_error(StatusCode::kFailedPrecondition, "the agent is not the only process in {}",
                      group.directory.string());
  }
  RETURN_IF_ERROR(create_group(group.directory / "agent"));
  // Version 2 enables controllers only below a group without processes.
  RETURN_IF_ERROR(move_process(getpid(), group.directory / "agent"));
  if (!group.is_version_1) {
    RETURN_IF_ERROR(write_value(group.directory / "cgroup.subtree_control",
                                group.has_memory_controller ? "+cpu +memory" : "+cpu"));
  }
  RETURN_IF_ERROR(set_cpu_weight(group, "agent", kAgentCpuWeight));
  std::error_code error;
  for (const auto& entry : fs::directory_iterator(group.directory, error)) {
    if (entry.path().filename().string().starts_with(kComputePrefix)) remove_compute_group(entry.path());
  }
  return group;
}

ComputeGroup::ComputeGroup(Executor executor, DelegatedGroup parent, const std::string& name)
    : executor_(std::move(executor)), group_(std::move(parent)) {
  group_.directory /= std::string(kComputePrefix) + name;
  submit_change([](const DelegatedGroup& group) -> Status {
    RETURN_IF_ERROR(create_group(group.directory));
    if (!group.is_version_1) RETURN_IF_ERROR(write_value(group.directory / "cgroup.subtree_control", "+cpu"));
    RETURN_IF_ERROR(create_group(group.directory / "system"));
    return create_group(group.directory / "backends");
  });
}

ComputeGroup::~ComputeGroup() { spawn(executor_, remove_when_empty(group_.directory)); }

void ComputeGroup::set_limits(uint32_t cpu_weight, std::optional<uint64_t> memory_limit_bytes) const {
  submit_change([=](const DelegatedGroup& group) -> Status {
    RETURN_IF_ERROR(set_cpu_weight(group, ".", cpu_weight));
    if (!group.has_memory_controller) return OkStatus();
    return write_value(group.directory / "memory.max",
                       memory_limit_bytes ? std::to_string(*memory_limit_bytes) : "max");
  });
}

void ComputeGroup::add_processes(pid_t postmaster_pid, const std::vector<pid_t>& system_pids) const {
  submit_change([=](const DelegatedGroup& group) -> Status {
    // The postmaster goes first, so that a child is either listed here or started inside the group.
    RETURN_IF_ERROR(move_process(postmaster_pid, group.directory / "backends"));
    for (const pid_t pid : list_child_processes(postmaster_pid)) {
      const bool is_system = std::ranges::count(system_pids, pid) > 0;
      RETURN_IF_ERROR(move_process(pid, group.directory / (is_system ? "system" : "backends")));
    }
    return OkStatus();
  });
}

void ComputeGroup::submit_change(std::function<Status(const DelegatedGroup&)> change) const {
  asio::post(executor_, [group = group_, change = std::move(change)] {
    if (const Status status = change(group); !status.ok()) spdlog::warn("{}", status);
  });
}

}  // namespace baton::agent
