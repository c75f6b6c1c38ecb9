// A segment that has a file is complete, and PostgreSQL changes a segment only after it has a file. So a
// segment without a file is unchanged since the compute's start, and a download never replaces a file.
#include "compute/storage/slru_segments.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

#include "compute/storage/omitted_files.h"
// clang-format off
#include "compute/storage/postgres_storage_api.h"
// clang-format on

extern "C" {
#include "access/slru.h"
#include "storage/fd.h"
}

namespace baton::compute {
namespace {

using Slru = proto::OmittedFiles::Slru;

constexpr size_t kSlruCount = 3;
/// pg_multixact/members has the most segments: 82,041.
constexpr size_t kMaxSegmentCount = 1 << 17;

/// Per SLRU and segment: whether it has been downloaded or truncated.
std::atomic<bool>* resolved_flags = nullptr;

const Slru* find_slru(SlruCtl control) {
  for (const Slru& slru : get_omitted_files().slrus()) {
    if (slru.directory() == control->Dir) return &slru;
  }
  return nullptr;
}

std::atomic<bool>& get_resolved_flag(const Slru& slru, int64 segment) {
  return resolved_flags[slru.key_kind() % kSlruCount * kMaxSegmentCount + segment % kMaxSegmentCount];
}

int64 get_first_segment(const Slru& slru) { return slru.first_page() / SLRU_PAGES_PER_SEGMENT; }

bool needs_download(const Slru& slru, int64 segment) {
  const int64 distance = (segment - get_first_segment(slru) + slru.segment_limit()) % slru.segment_limit();
  return distance < slru.segment_count() && !get_resolved_flag(slru, segment);
}

/// Every segment of pg_subtrans has its full size, so pages that were never written read as zeros.
void create_sparse_segment(const char* path) {
  constexpr off_t kSegmentBytes = off_t{SLRU_PAGES_PER_SEGMENT} * BLCKSZ;
  if (struct stat attributes = {}; stat(path, &attributes) == 0 && attributes.st_size == kSegmentBytes)
    return;
  const int descriptor = BasicOpenFile(path, O_WRONLY | O_CREAT | O_CLOEXEC);
  const int error_number = descriptor >= 0 && ftruncate(descriptor, kSegmentBytes) == 0 ? 0 : errno;
  if (descriptor >= 0) close(descriptor);
  errno = error_number;
  if (error_number != 0) ereport(ERROR, errcode_for_file_access(), errmsg("cannot create \"%s\": %m", path));
}

void prepare_segment(SlruCtl control, int64 segment, const char* path) {
  if (std::string_view(control->Dir) == "pg_subtrans") return create_sparse_segment(path);
  const Slru* slru = find_slru(control);
  if (slru == nullptr || !needs_download(*slru, segment)) return;
  const auto end_page = static_cast<uint32_t>((segment + 1) * SLRU_PAGES_PER_SEGMENT);
  const uint32_t first_page =
      segment == get_first_segment(*slru) ? slru->first_page() : end_page - SLRU_PAGES_PER_SEGMENT;
  download_file({.fork = slru->key_kind()}, {first_page, end_page - first_page}, path,
                off_t{first_page % SLRU_PAGES_PER_SEGMENT} * BLCKSZ);
  get_resolved_flag(*slru, segment) = true;
}

void forget_segment(SlruCtl control, int64 segment) {
  if (const Slru* slru = find_slru(control)) get_resolved_flag(*slru, segment) = true;
}

bool scan_segments(SlruCtl control, SlruScanCallback callback, void* argument) {
  const Slru* slru = find_slru(control);
  for (int64 index = 0; slru != nullptr && index < slru->segment_count(); ++index) {
    const int64 segment = (get_first_segment(*slru) + index) % slru->segment_limit();
    if (!needs_download(*slru, segment)) continue;
    std::array<char, 16> name;
    snprintf(name.data(), name.size(), "%04X", static_cast<unsigned>(segment));
    if (callback(control, name.data(), segment * SLRU_PAGES_PER_SEGMENT, argument)) return true;
  }
  return false;
}

constexpr SlruSegmentHooks kHooks = {prepare_segment, forget_segment, scan_segments};

}  // namespace

void init_slru_segments() {
  register_zeroed_memory("baton resolved segments", &resolved_flags, kSlruCount * kMaxSegmentCount);
  slru_segment_hooks = &kHooks;
}

}  // namespace baton::compute
