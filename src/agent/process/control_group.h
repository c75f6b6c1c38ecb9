#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "common/status.h"
#include "runtime/async.h"

/// The agent divides its own control group as follows:
///
///   agent/           the agent
///   compute-NAME/    the tenant's CPU weight and memory limit
///     system/        the proposer, the gateway and PostgreSQL's auxiliary processes
///     backends/      the postmaster and whatever it starts later
///
/// `system/` and `backends/` have equal weights. The kernel divides a compute's weight among the cores by its
/// children's weights, so a much higher one for `system/` would starve the backends on other cores.
namespace baton::agent {

struct DelegatedGroup {
  std::filesystem::path directory;
  /// Version 1 has one hierarchy per controller, of which only that of `cpu` is used.
  bool is_version_1 = false;
  bool has_memory_controller = false;
};

/// Moves this process into `agent/` and removes the groups that a previous agent left. Fails
/// unless this process is the only one in its control group and may create groups below it.
StatusOr<DelegatedGroup> claim_delegated_group();

/// The control group of one compute. The kernel can block a change for tens of milliseconds, so all changes
/// run in the background on `executor`, which must have one thread. A failure is logged, and the compute runs
/// on.
class ComputeGroup {
 public:
  ComputeGroup(Executor executor, DelegatedGroup parent, const std::string& name);
  ComputeGroup(const ComputeGroup&) = delete;
  /// Removes the group once its processes have exited.
  ~ComputeGroup();

  void set_limits(uint32_t cpu_weight, std::optional<uint64_t> memory_limit_bytes) const;
  /// Moves the postmaster and its children into the group, those in `system_pids` into `system/`.
  void add_processes(pid_t postmaster_pid, const std::vector<pid_t>& system_pids) const;

 private:
  void submit_change(std::function<Status(const DelegatedGroup&)> change) const;

  Executor executor_;
  DelegatedGroup group_;
};

}  // namespace baton::agent
