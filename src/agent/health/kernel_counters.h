#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

#include "common/units.h"

// Cumulative counters of the kernel. One that is unavailable reads as 0.

namespace baton::agent {

struct SchedulerTimes {
  Duration run_time{};
  /// Runnable, but waiting for a CPU.
  Duration wait_time{};
};
SchedulerTimes read_scheduler_times(pid_t thread_id);

struct TransferCounters {
  /// On all network interfaces but loopback.
  uint64_t sent_bytes = 0;
  uint64_t received_bytes = 0;
  /// Read and written.
  uint64_t disk_bytes = 0;
};
/// `path` selects the disk.
TransferCounters read_transfer_counters(const std::filesystem::path& path);

}  // namespace baton::agent
