#include "common/background_io.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "common/file.h"

namespace baton {
namespace {

/// The largest folio. Truncation inside a folio zeroes its rest, which sendfile may have queued on a socket.
constexpr off_t kTruncationStepBytes = 2 * kMiB;

/// The kernel grants a write lease only if the file has no other open file description.
bool is_only_reference(int descriptor) {
  // The default signal of a lease, SIGIO, would terminate the process.
  return ::fcntl(descriptor, F_SETSIG, SIGURG) == 0 && ::fcntl(descriptor, F_SETLEASE, F_WRLCK) == 0 &&
         ::fcntl(descriptor, F_SETLEASE, F_UNLCK) == 0;
}

}  // namespace

Status write_in_small_requests(int descriptor, std::string_view data, uint64_t offset) {
  constexpr unsigned kFlags =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  while (!data.empty()) {
    const std::string_view piece = data.substr(0, kBackgroundRequestBytes - offset % kBackgroundRequestBytes);
    RETURN_IF_ERROR(write_at(descriptor, piece, offset));
    if (::sync_file_range(descriptor, static_cast<off_t>(offset), std::ssize(piece), kFlags) != 0)
      return make_errno_error(errno, "cannot write file");
    data.remove_prefix(piece.size());
    offset += piece.size();
  }
  return OkStatus();
}

Status remove_file_in_steps(const std::filesystem::path& path) {
  const StatusOr<FileDescriptor> file = open_file(path, O_WRONLY | O_NOFOLLOW);
  RETURN_IF_ERROR(remove_tree(path));
  struct stat attributes{};
  if (!file.ok() || ::fstat(file->get(), &attributes) != 0 || attributes.st_size <= kTruncationStepBytes ||
      attributes.st_nlink > 0 || !is_only_reference(file->get())) {
    return OkStatus();
  }
  // Otherwise a power loss could restore the name of the truncated file.
  RETURN_IF_ERROR(sync_directory(path.parent_path()));
  // Closing the file frees the rest, also after an error.
  for (off_t step_count = (attributes.st_size - 1) / kTruncationStepBytes; step_count > 0; --step_count) {
    if (::ftruncate(file->get(), step_count * kTruncationStepBytes) != 0) break;
  }
  return OkStatus();
}

}  // namespace baton
