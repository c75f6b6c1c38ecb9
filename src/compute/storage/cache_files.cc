#include "compute/storage/cache_files.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "common/units.h"

#include "compute/postgres_api.h"

extern "C" {
#include "storage/fd.h"
}

namespace baton::compute {
namespace {

constexpr uint64_t kReserveBytes = 8 * kGiB;

/// Returns -1 if the file cannot be opened, which fails the operation on it.
int get_descriptor(uint32_t file_index) {
  // 0 stands for a closed file: that descriptor is standard input.
  static std::array<int, kCacheFileCount> descriptors = {};
  int& descriptor = descriptors[file_index];
  if (descriptor > 0) return descriptor;
  if (!AcquireExternalFD()) return -1;
  std::array<char, 32> name;
  snprintf(name.data(), name.size(), "baton.cache.%u", file_index);
  descriptor = BasicOpenFile(name.data(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOATIME);
  // Neighbours in a file are unrelated pages.
  descriptor < 0 ? ReleaseExternalFD() : void(posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM));
  return descriptor;
}

off_t get_offset(uint32_t slot_index) { return off_t{slot_index / kCacheFileCount} * BLCKSZ; }

}  // namespace

bool read_slot(uint32_t slot_index, void* page) {
  // The pool runs another backend only while this one reports a wait.
  pgstat_report_wait_start(WAIT_EVENT_DATA_FILE_READ);
  const ssize_t read_bytes =
      pread(get_descriptor(slot_index % kCacheFileCount), page, BLCKSZ, get_offset(slot_index));
  pgstat_report_wait_end();
  return read_bytes == BLCKSZ;
}

bool write_slot(uint32_t slot_index, const void* page) {
  return pwrite(get_descriptor(slot_index % kCacheFileCount), page, BLCKSZ, get_offset(slot_index)) == BLCKSZ;
}

void prefetch_slot(uint32_t slot_index) {
  posix_fadvise(get_descriptor(slot_index % kCacheFileCount), get_offset(slot_index), BLCKSZ,
                POSIX_FADV_WILLNEED);
}

void write_back_stripe(uint32_t stripe_index, uint32_t file_index) {
  sync_file_range(get_descriptor(file_index), get_offset(stripe_index * kStripeSlotCount),
                  get_offset(kStripeSlotCount), SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
}

void truncate_cache_files(uint32_t slot_count) {
  for (uint32_t file_index = 0; file_index < kCacheFileCount; ++file_index)
    std::ignore = ftruncate(get_descriptor(file_index), get_offset(slot_count + kCacheFileCount - 1));
}

int64_t measure_spare_disk_bytes() {
  struct statvfs disk{};
  if (statvfs(".", &disk) != 0) return 0;
  const uint64_t reserve_bytes = std::min(kReserveBytes, disk.f_blocks * disk.f_frsize / 5);
  return static_cast<int64_t>(disk.f_bavail * disk.f_frsize - reserve_bytes);
}

}  // namespace baton::compute
