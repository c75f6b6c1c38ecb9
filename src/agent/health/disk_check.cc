#include "agent/health/disk_check.h"

#include <fcntl.h>
#include <unistd.h>

#include "agent/health/kernel_counters.h"
#include "common/file.h"
#include "common/units.h"

namespace baton::agent {
namespace {

/// Detects what the free space does not show: a read-only file system, a quota or a lack of inodes.
Status check_write(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT));
  RETURN_IF_ERROR(remove_tree(path));
  return write_at(file.get(), "probe", 0);
}

}  // namespace

Status check_disk(const std::filesystem::path& directory, uint64_t required_bytes) {
  std::error_code error;
  const uint64_t available_bytes = std::filesystem::space(directory, error).available;
  if (error) return make_errno_error(error.value(), "cannot inspect " + directory.string());
  if (available_bytes < required_bytes) {
    return make_error(StatusCode::kResourceExhausted, "the disk of {} has less than {} MiB available",
                      directory.string(), required_bytes / kMiB);
  }
  return check_write(directory / "write-probe");
}

StatusOr<Duration> time_direct_writes(const std::filesystem::path& directory, int write_count,
                                      size_t size_bytes) {
  struct alignas(4 * kKiB) Block {
    std::array<char, 4 * kKiB> bytes;
  };
  const std::vector<Block> blocks(size_bytes / sizeof(Block));
  const Duration initial_wait_time = read_scheduler_times(gettid()).wait_time;
  const TimePoint start_time = Clock::now();
  ASSIGN_OR_RETURN(const FileDescriptor file,
                   open_file(directory / "latency-probe", O_WRONLY | O_CREAT | O_DIRECT));
  for (int index = 0; index < write_count; ++index)
    RETURN_IF_ERROR(write_at(file.get(), {reinterpret_cast<const char*>(blocks.data()), size_bytes}, 0));
  const Duration duration = Clock::now() - start_time;
  return std::max(Duration(), duration - (read_scheduler_times(gettid()).wait_time - initial_wait_time));
}

}  // namespace baton::agent
