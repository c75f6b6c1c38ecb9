#include "agent/term/disk_reservation.h"

#include "agent/health/disk_growth.h"
#include "wal/startup/saved_forks.h"

namespace baton::agent {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kInitialSizeDivisor = 1024;
constexpr uint64_t kMinSizeBytes = kMiB;

/// Totals since the start of the process, which runs one agent.
uint64_t total_reserved_bytes = 0;
uint64_t total_released_bytes = 0;

/// Omits what the running primaries have yet to download. Blocks.
uint64_t measure_uncommitted_bytes(const fs::path& computes_directory, uint64_t min_free_bytes) {
  // In this order, a download that ends meanwhile counts twice instead of not at all.
  uint64_t pending_bytes = 0;
  std::error_code error;
  for (fs::directory_iterator compute(computes_directory, error), end; compute != end;
       compute.increment(error))
    pending_bytes += wal::measure_pending_download_bytes(compute->path());
  const uint64_t usable_bytes = measure_usable_disk_bytes(computes_directory, min_free_bytes);
  return usable_bytes - std::min(usable_bytes, pending_bytes);
}

}  // namespace

DiskReservation::~DiskReservation() { total_released_bytes += size_bytes_; }

Task<bool> DiskReservation::increase_size(std::optional<uint64_t> required_bytes) {
  // The measurement can miss a primary whose reservation ends during it.
  const uint64_t earlier_released_bytes = total_released_bytes;
  const uint64_t uncommitted_bytes = co_await run_blocking(context_.node.blocking_executor, [this] {
    return measure_uncommitted_bytes(context_.computes_directory, context_.min_free_disk_bytes);
  });
  const uint64_t free_bytes =
      uncommitted_bytes - std::min(uncommitted_bytes, total_reserved_bytes - earlier_released_bytes);
  const uint64_t requested_bytes =
      required_bytes ? *required_bytes - std::min(*required_bytes, size_bytes_)
                     : std::max({size_bytes_, free_bytes / kInitialSizeDivisor, kMinSizeBytes});
  const uint64_t added_bytes = std::min(free_bytes, requested_bytes);
  is_exhausted_ = added_bytes < requested_bytes;
  size_bytes_ += added_bytes;
  total_reserved_bytes += added_bytes;
  co_return added_bytes > 0;
}

}  // namespace baton::agent
