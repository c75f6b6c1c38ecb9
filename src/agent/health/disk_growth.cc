#include "agent/health/disk_growth.h"

#include <sys/stat.h>

namespace baton::agent {
namespace {

namespace fs = std::filesystem;

constexpr Duration kMaxBaselineAge = 30s;
/// The baseline has at least this multiple of min_free_bytes available, as baton.reserved_disk does.
constexpr uint64_t kBaselineFactor = 3;
constexpr uint64_t kStatBlockBytes = 512;

bool is_cache_file(const fs::path& path) { return path.filename().native().starts_with("baton.cache."); }

uint64_t measure_file_bytes(const fs::path& path) {
  struct stat attributes{};
  return lstat(path.c_str(), &attributes) == 0 ? attributes.st_blocks * kStatBlockBytes : 0;
}

/// Omits the file cache, which shrinks by itself before the disk is short.
uint64_t measure_allocated_bytes(const fs::path& directory) {
  uint64_t size_bytes = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator file(directory, error), end; file != end; file.increment(error)) {
    if (!is_cache_file(file->path())) size_bytes += measure_file_bytes(file->path());
  }
  return size_bytes;
}

}  // namespace

uint64_t measure_usable_disk_bytes(const fs::path& computes_directory, uint64_t min_free_bytes) {
  std::error_code error;
  uint64_t size_bytes = fs::space(computes_directory, error).available;
  if (error) return 0;
  for (fs::directory_iterator compute(computes_directory, error), end; compute != end;
       compute.increment(error)) {
    for (fs::directory_iterator file(compute->path(), error); file != end; file.increment(error)) {
      if (is_cache_file(file->path())) size_bytes += measure_file_bytes(file->path());
    }
  }
  return size_bytes - std::min(size_bytes, kBaselineFactor * min_free_bytes);
}

DiskGrowthTracker::Sizes DiskGrowthTracker::measure_directories() const {
  Sizes sizes;
  std::error_code error;
  for (fs::directory_iterator entry(computes_directory_, error), end; entry != end; entry.increment(error))
    sizes[entry->path()] = measure_allocated_bytes(entry->path());
  return sizes;
}

std::optional<fs::path> DiskGrowthTracker::find_cause_of_shortage() {
  std::error_code error;
  const uint64_t available_bytes = fs::space(computes_directory_, error).available;
  if (error) return std::nullopt;
  const bool is_baseline_outdated = Clock::now() >= baseline_time_ + kMaxBaselineAge ||
                                    available_bytes < baseline_available_bytes_ / 4 * 3 ||
                                    baseline_available_bytes_ < available_bytes / 4 * 3;
  if (available_bytes >= kBaselineFactor * min_free_bytes_ && is_baseline_outdated) {
    baseline_sizes_ = measure_directories();
    baseline_available_bytes_ = available_bytes;
    baseline_time_ = Clock::now();
  }
  if (available_bytes >= min_free_bytes_) return std::nullopt;

  std::optional<fs::path> directory;
  // Less growth would not end the shortage, and each start causes some.
  uint64_t max_growth_bytes = min_free_bytes_;
  uint64_t total_growth_bytes = 0;
  for (const auto& [path, size_bytes] : measure_directories()) {
    const uint64_t growth_bytes = size_bytes - std::min(size_bytes, baseline_sizes_[path]);
    total_growth_bytes += growth_bytes;
    if (growth_bytes < max_growth_bytes) continue;
    max_growth_bytes = growth_bytes;
    directory = path;
  }
  const bool have_computes_caused_it = available_bytes + 2 * total_growth_bytes >= baseline_available_bytes_;
  return have_computes_caused_it ? directory : std::nullopt;
}

}  // namespace baton::agent
