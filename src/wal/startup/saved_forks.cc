#include "wal/startup/saved_forks.h"

#include <fcntl.h>

#include <sstream>

#include "common/file.h"

namespace baton::wal {
namespace {

namespace fs = std::filesystem;

/// Each line has a path and a size.
constexpr const char* kSavedForksFile = "baton.saved_forks";

}  // namespace

Status record_saved_forks(const fs::path& data_directory, const SavedForkSizes& sizes) {
  if (sizes.empty()) return OkStatus();
  std::string lines;
  for (const auto& [path, size_bytes] : sizes) lines += path + ' ' + std::to_string(size_bytes) + '\n';
  ASSIGN_OR_RETURN(const FileDescriptor file,
                   open_file(data_directory / kSavedForksFile, O_WRONLY | O_CREAT | O_APPEND));
  // Linux ignores the offset with O_APPEND.
  return write_at(file.get(), lines, 0);
}

uint64_t measure_pending_download_bytes(const fs::path& data_directory) {
  std::istringstream lines(read_file(data_directory / kSavedForksFile).value_or(""));
  SavedForkSizes sizes;
  std::string listed_path;
  for (uint64_t size_bytes = 0; lines >> listed_path >> size_bytes;) sizes[listed_path] = size_bytes;
  uint64_t total_bytes = 0;
  for (const auto& [relative_path, size_bytes] : sizes) {
    const fs::path path = data_directory / relative_path;
    std::error_code error;
    if (size_bytes > 0 && !fs::exists(path, error) && fs::exists(path.parent_path(), error))
      total_bytes += size_bytes;
  }
  return total_bytes;
}

}  // namespace baton::wal
