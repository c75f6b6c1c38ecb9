#include "keeper/journal/file_storage.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <thread>

#include "common/background_io.h"
#include "keeper/journal/journal_format.h"
#include "runtime/metrics.h"

namespace baton::keeper {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSegmentExtension = ".segment";
constexpr uint64_t kFillBytes = kBackgroundRequestBytes;

Status check_result(int result, std::string_view operation, const fs::path& path) {
  return result == 0 ? OkStatus()
                     : make_errno_error(errno, fmt::format("cannot {} {}", operation, path.string()));
}

Status allocate_file(const fs::path& path, uint64_t size_bytes, const std::atomic<bool>& should_fill) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_WRONLY | O_CREAT | O_TRUNC | O_DIRECT));
  RETURN_IF_ERROR(
      check_result(::fallocate(file.get(), 0, 0, static_cast<off_t>(size_bytes)), "allocate", path));
  const AlignedBuffer zeros = allocate_aligned_buffer(kFillBytes);
  std::memset(zeros.get(), 0, kFillBytes);
  for (uint64_t offset = 0; should_fill && offset < size_bytes; offset += kFillBytes) {
    RETURN_IF_ERROR(write_at(file.get(), {zeros.get(), std::min(kFillBytes, size_bytes - offset)}, offset));
  }
  return check_result(::fsync(file.get()), "sync", path);
}

Status rename_durably(const fs::path& path, const fs::path& new_path) {
  RETURN_IF_ERROR(check_result(::rename(path.c_str(), new_path.c_str()), "rename", path));
  return sync_directory(new_path.parent_path());
}

}  // namespace

FileStorage::FileStorage(const fs::path& data_directory)
    : directory_(data_directory / "journal"),
      sync_latency_(metrics::get_latency_histogram("baton_keeper_journal_sync_seconds",
                                                   "Time to write and sync one journal batch.")),
      write_interval_(
          metrics::get_gauge("baton_keeper_journal_pacing_seconds",
                             "Minimum time between journal batches, while the disk limits their rate.")) {}

StatusOr<std::vector<uint64_t>> FileStorage::list_segments() {
  RETURN_IF_ERROR(make_directories(directory_));
  // A process that was killed can have left a rename that is visible but not durable.
  RETURN_IF_ERROR(sync_directory(directory_));
  std::vector<uint64_t> segment_ids;
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    uint64_t segment_id = 0;
    std::from_chars(name.data(), name.data() + name.size(), segment_id, 16);
    if (entry->path() == get_path(segment_id)) segment_ids.push_back(segment_id);
  }
  if (error) return make_errno_error(error.value(), "cannot list " + directory_.string());
  std::ranges::sort(segment_ids);
  return segment_ids;
}

StatusOr<std::string> FileStorage::read(uint64_t segment_id, uint64_t offset, uint64_t size_bytes) {
  const fs::path path = get_path(segment_id);
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY | O_DIRECT));
  struct stat attributes{};
  RETURN_IF_ERROR(check_result(::fstat(file.get(), &attributes), "inspect", path));
  const uint64_t end_offset = std::min(offset + size_bytes, attributes.st_size / kBlockBytes * kBlockBytes);
  if (end_offset <= offset) return std::string();
  const uint64_t aligned_offset = offset / kBlockBytes * kBlockBytes;
  const uint64_t aligned_bytes = round_up_to_block(end_offset) - aligned_offset;
  const AlignedBuffer buffer = allocate_aligned_buffer(aligned_bytes);
  if (const Status status = read_at(file.get(), {buffer.get(), aligned_bytes}, aligned_offset);
      !status.ok()) {
    return make_error(StatusCode::kDataLoss, "{}: {}", path.string(), status);
  }
  return std::string(buffer.get() + (offset - aligned_offset), end_offset - offset);
}

Status FileStorage::write(uint64_t segment_id, uint64_t offset, std::string_view data) {
  const TimePoint start_time = Clock::now();
  RETURN_IF_ERROR(open_for_writing(segment_id));
  const Status status = write_at(write_file_.get(), data, offset);
  const TimePoint end_time = Clock::now();
  sync_latency_.Observe(to_seconds(end_time - start_time));
  pacer_.record_write(start_time, end_time, data.size());
  write_interval_.Set(to_seconds(pacer_.get_interval()));
  return status.ok() ? status : add_context(status, get_path(segment_id).string());
}

void FileStorage::wait_for_write_capacity() { std::this_thread::sleep_until(pacer_.get_next_write_time()); }

Status FileStorage::sync(uint64_t segment_id) {
  RETURN_IF_ERROR(open_for_writing(segment_id));
  return check_result(::fdatasync(write_file_.get()), "sync", get_path(segment_id));
}

Status FileStorage::create_segment(uint64_t segment_id, uint64_t size_bytes,
                                   const std::atomic<bool>& should_fill) {
  const fs::path temporary_path = directory_ / "new.tmp";
  Status status = allocate_file(temporary_path, size_bytes, should_fill);
  if (status.ok()) status = rename_durably(temporary_path, get_path(segment_id));
  if (!status.ok()) ::unlink(temporary_path.c_str());
  return status;
}

Status FileStorage::rename_segment(uint64_t segment_id, uint64_t new_segment_id) {
  RETURN_IF_ERROR(remove_auxiliary_files(segment_id));
  return rename_durably(get_path(segment_id), get_path(new_segment_id));
}

Status FileStorage::remove_segment(uint64_t segment_id) {
  RETURN_IF_ERROR(remove_auxiliary_files(segment_id));
  RETURN_IF_ERROR(remove_file_in_steps(get_path(segment_id)));
  return sync_directory(directory_);
}

Status FileStorage::write_summary(uint64_t segment_id, std::string_view bytes) {
  ASSIGN_OR_RETURN(const FileDescriptor file,
                   open_file(get_summary_path(segment_id), O_WRONLY | O_CREAT | O_TRUNC));
  return write_at(file.get(), bytes, 0);
}

StatusOr<std::string> FileStorage::read_summary(uint64_t segment_id) {
  return read_file(get_summary_path(segment_id));
}

Status FileStorage::write_sector_table(uint64_t segment_id, std::string_view bytes) {
  return write_file_atomically(get_sector_table_path(segment_id), bytes);
}

StatusOr<std::string> FileStorage::read_sector_table(uint64_t segment_id) {
  return read_file(get_sector_table_path(segment_id));
}

StatusOr<uint64_t> FileStorage::get_free_bytes() {
  struct statvfs attributes{};
  RETURN_IF_ERROR(check_result(::statvfs(directory_.c_str(), &attributes), "inspect", directory_));
  return attributes.f_bavail * attributes.f_frsize;
}

StatusOr<std::string> FileStorage::get_identity() {
  struct statx attributes{};
  RETURN_IF_ERROR(check_result(::statx(AT_FDCWD, directory_.c_str(), 0, STATX_INO | STATX_BTIME, &attributes),
                               "inspect", directory_));
  return fmt::format("{}/{}.{}", attributes.stx_ino, attributes.stx_btime.tv_sec,
                     attributes.stx_btime.tv_nsec);
}

fs::path FileStorage::get_path(uint64_t segment_id) const {
  return directory_ / fmt::format("{:016x}{}", segment_id, kSegmentExtension);
}

fs::path FileStorage::get_summary_path(uint64_t segment_id) const {
  return get_path(segment_id).replace_extension(".summary");
}

fs::path FileStorage::get_sector_table_path(uint64_t segment_id) const {
  return get_path(segment_id).replace_extension(".sectors");
}

Status FileStorage::remove_auxiliary_files(uint64_t segment_id) {
  RETURN_IF_ERROR(remove_tree(get_summary_path(segment_id)));
  return remove_tree(get_sector_table_path(segment_id));
}

Status FileStorage::open_for_writing(uint64_t segment_id) {
  if (segment_id == write_segment_id_) return OkStatus();
  // With O_DSYNC, an overwrite is one request on a disk with FUA; otherwise the kernel adds a cache flush.
  ASSIGN_OR_RETURN(write_file_, open_file(get_path(segment_id), O_WRONLY | O_DIRECT | O_DSYNC));
  write_segment_id_ = segment_id;
  return OkStatus();
}

}  // namespace baton::keeper
