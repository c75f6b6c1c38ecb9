#include "agent/health/disk_check.h"

#include <fcntl.h>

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

}  // namespace baton::agent
