#pragma once

#include <cstdint>
#include <filesystem>

namespace baton::agent {

/// Each value is the minimum over the machine and all control groups that contain this process.
struct MemoryStatus {
  uint64_t size_bytes = 0;
  /// Includes the page cache, which the kernel reclaims before it kills a process.
  uint64_t available_bytes = 0;
};

/// `root` contains /proc and /sys.
MemoryStatus read_memory_status(const std::filesystem::path& root = "/");

}  // namespace baton::agent
