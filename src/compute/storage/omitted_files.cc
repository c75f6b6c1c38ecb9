#include "compute/storage/omitted_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "common/file.h"
#include "compute/full_disk.h"
#include "compute/storage/remote_calls.h"
#include "wal/startup/startup.h"

#include "compute/postgres_api.h"

extern "C" {
#include "storage/fd.h"
}

namespace baton::compute {
namespace {

constexpr uint32_t kBlocksPerRequest = 128;

/// Filled by the postmaster, and inherited by every process.
proto::OmittedFiles* omitted_files = nullptr;
shmem_startup_hook_type previous_startup_hook = nullptr;

bool read_omitted_files() {
  const Status status = read_message_file(wal::kOmittedFilesPath, *omitted_files);
  return status.ok() || absl::IsNotFound(status);
}

void load_omitted_files() {
  if (previous_startup_hook != nullptr) previous_startup_hook();
  if (!read_omitted_files()) ereport(FATAL, errmsg("cannot read \"%s\"", wal::kOmittedFilesPath));
}

[[noreturn]] void raise_file_error(const char* operation, const char* path) {
  ereport(ERROR, errcode_for_file_access(), errmsg("cannot %s \"%s\": %m", operation, path));
  pg_unreachable();
}

/// The file is open only during this call, so an error while waiting for a page server leaks nothing.
void write_bytes(const char* path, std::string_view bytes, off_t offset) {
  const int descriptor = BasicOpenFile(path, O_WRONLY | O_CLOEXEC | O_CREAT);
  if (descriptor < 0) raise_file_error("open", path);
  const ssize_t written_bytes = pwrite(descriptor, bytes.data(), bytes.size(), offset);
  const int error_number = written_bytes < 0 ? errno : ENOSPC;
  close(descriptor);
  if (written_bytes == std::ssize(bytes)) return;
  unlink(path);
  errno = error_number;
  raise_file_error("write", path);
}

}  // namespace

void init_omitted_files() {
  omitted_files = new proto::OmittedFiles();
  previous_startup_hook = std::exchange(shmem_startup_hook, load_omitted_files);
}

const proto::OmittedFiles& get_omitted_files() { return *omitted_files; }

void download_file(const ForkId& fork, BlockRange blocks, const char* path, off_t offset_bytes,
                   DownloadOptions options) {
  std::array<char, MAXPGPATH> temporary_path;
  snprintf(temporary_path.data(), temporary_path.size(), "%s.download%d", path,
           options.is_exclusive ? 0 : MyProcPid);
  if (!options.is_exclusive) unlink(temporary_path.data());
  struct stat attributes = {};
  const off_t written_bytes =
      stat(temporary_path.data(), &attributes) == 0 ? attributes.st_size - offset_bytes : 0;
  if (blocks.count == 0) write_bytes(temporary_path.data(), "", 0);
  auto* pages = static_cast<char*>(palloc(size_t{std::min(blocks.count, kBlocksPerRequest)} * BLCKSZ));
  for (uint32_t offset = written_bytes / BLCKSZ; offset < blocks.count; offset += kBlocksPerRequest) {
    const BlockRange batch = {blocks.first + offset, std::min(blocks.count - offset, kBlocksPerRequest)};
    const size_t size_bytes = fetch_unmodified_pages(fork, batch).copy(pages, size_t{batch.count} * BLCKSZ);
    for (size_t start = 0; options.process_page != nullptr && start < size_bytes; start += BLCKSZ)
      options.process_page(fork, batch.first + start / BLCKSZ, pages + start);
    // Only a saved unlogged relation is large. Ending the compute for its size would empty it.
    if (options.is_exclusive && is_disk_short()) {
      unlink(temporary_path.data());
      raise_short_disk_error("download an unlogged relation");
    }
    write_bytes(temporary_path.data(), {pages, size_bytes}, offset_bytes + off_t{offset} * BLCKSZ);
  }
  pfree(pages);
  const int error_number = link(temporary_path.data(), path) == 0 ? 0 : errno;
  unlink(temporary_path.data());
  errno = error_number;
  if (error_number != 0 && error_number != EEXIST) raise_file_error("create", path);
}

}  // namespace baton::compute
