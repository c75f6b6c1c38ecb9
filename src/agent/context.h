#pragma once

#include <boost/asio/thread_pool.hpp>
#include <filesystem>

#include "agent/admission.h"
#include "agent/environment/machine_environment.h"
#include "agent/health/capacity_check.h"
#include "agent/health/compute_monitor.h"
#include "agent/health/machine_monitor.h"
#include "agent/process/confinement.h"
#include "agent/process/control_group.h"
#include "agent/process/process_reaper.h"
#include "agent/process/tenant_logs.h"
#include "agent/usage/usage_meter.h"
#include "common/postgres_runtime.h"
#include "consensus/swap_policy.h"
#include "log_client/log_watcher.h"
#include "node/node.h"

namespace baton::agent {

/// What all tenants of one agent share. It belongs to the main event loop and is never destroyed.
struct Context {
  node::Node& node;
  PostgresRuntime runtime;
  std::filesystem::path computes_directory;
  consensus::SwapPolicyOptions policy_options;
  /// How long a probe may stay unanswered although the compute has CPU time, keepers and a page server.
  Duration hang_timeout;
  /// How long the clean stop of a primary with unlogged relations waits for a quorum of keepers.
  Duration stop_keeper_timeout;
  /// A primary that writes this much WAL per second keeps a spare compute; 0 keeps none.
  uint64_t spare_wal_bytes_per_second = 0;
  /// As in Options.
  uint64_t private_memory_limit_bytes = 0;
  uint64_t min_free_disk_bytes = 0;
  Confinement confinement;
  /// Per compute; 0 disables prewarming.
  int prewarm_worker_count = 0;
  ProcessReaper reaper;
  ResourcePool resources;
  StartQueue start_queue;
  log_client::LogWatcher watcher;
  MachineEnvironment environment{runtime, reaper};
  TenantLogs tenant_logs{node};
  ComputeMonitor monitor{node};
  UsageMeter usage_meter{node};
  MachineMonitor machine_monitor{node};
  CapacityCheck capacity_check{node};
  /// Without it, computes get no control groups.
  std::optional<DelegatedGroup> delegated_group;
  asio::thread_pool control_group_pool{1};
  /// For small writes to the data directory, in order. A disk that hangs blocks its thread.
  asio::thread_pool file_pool{1};
  /// Set while the periodic test write to the disk is outstanding.
  std::optional<TimePoint> disk_check_start_time;
  /// While this is an error, the agent starts no compute and hands its primaries over.
  Status disk_status;
  /// The sum of the unlogged relations in use of all primaries whose clean stop is running.
  uint64_t stopping_unlogged_bytes = 0;
  /// Set on SIGTERM.
  bool is_stopping = false;
};

}  // namespace baton::agent
