#include "keeper/cold/reserved_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>

namespace baton::keeper {
namespace {

constexpr size_t kMinReservedBytes = size_t{256} * 1024;

/// A failure leaves the file usable, and the next write tries again.
void reserve_blocks(const std::filesystem::path& path, size_t content_bytes) {
  const StatusOr<FileDescriptor> file = open_file(path, O_WRONLY | O_CREAT);
  const auto size_bytes = static_cast<off_t>(std::max(2 * content_bytes, kMinReservedBytes));
  if (file.ok()) std::ignore = fallocate(file->get(), FALLOC_FL_KEEP_SIZE, 0, size_bytes);
}

}  // namespace

Status write_reserved_file(const std::filesystem::path& path, std::string_view content,
                           Durability durability) {
  const std::filesystem::path spare_path = path.string() + ".spare";
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(spare_path, O_WRONLY | O_CREAT));
  RETURN_IF_ERROR(write_at(file.get(), content, 0));
  // A truncation frees the reserved blocks, even if it keeps the size.
  const auto size_bytes = static_cast<off_t>(content.size());
  if (lseek(file.get(), 0, SEEK_END) != size_bytes && ftruncate(file.get(), size_bytes) != 0)
    return make_errno_error(errno, "truncate " + spare_path.string());
  reserve_blocks(spare_path, content.size());
  if (durability == Durability::kSynced && fdatasync(file.get()) != 0)
    return make_errno_error(errno, "sync " + spare_path.string());
  // The exchange fails if `path` is missing, and on some file systems.
  if (renameat2(AT_FDCWD, spare_path.c_str(), AT_FDCWD, path.c_str(), RENAME_EXCHANGE) != 0 &&
      std::rename(spare_path.c_str(), path.c_str()) != 0)
    return make_errno_error(errno, "rename " + spare_path.string());
  reserve_blocks(spare_path, content.size());
  return durability == Durability::kSynced ? sync_directory(path.parent_path()) : OkStatus();
}

}  // namespace baton::keeper
