#include "backup/wal_comparison.h"

#include <absl/strings/numbers.h>

#include <ranges>

#include "log_client/wal_archive.h"

namespace baton::backup {
namespace {

using log_client::WalArchive;

constexpr uint64_t kComparedBytes = 64 * kKiB;
constexpr size_t kListingPageCount = 1000;
constexpr std::string_view kDivergencePrefix = "diverged/";

/// What one bucket has of the WAL from `start_lsn` to `end_lsn`.
struct WalSample {
  Status add_part(Lsn part_lsn, const StatusOr<std::string>& wal) {
    if (!wal.ok()) return is_retryable(wal.status()) ? wal.status() : OkStatus();
    const Lsn lsn = std::max(start_lsn, part_lsn);
    parts.emplace_back(lsn, wal->substr(lsn - part_lsn, end_lsn - lsn));
    return OkStatus();
  }

  Status add_chunks(const Bucket& bucket, const ChunkLocations& chunks) {
    for (const auto& [chunk_end_lsn, location] : chunks) {
      const Lsn lsn(chunk_end_lsn.value - location.chunk.size_bytes());
      if (lsn < end_lsn && chunk_end_lsn > start_lsn)
        RETURN_IF_ERROR(add_part(lsn, read_chunk(bucket, location)));
    }
    return OkStatus();
  }

  Status add_segments(const WalArchive& archive) {
    ASSIGN_OR_RETURN(const auto segments, archive.list_segments(start_lsn, kListingPageCount));
    for (const WalArchive::Segment& segment : std::views::reverse(segments)) {
      if (parts.size() >= kComparedPartCount) break;
      if (segment.start_lsn < end_lsn)
        RETURN_IF_ERROR(add_part(segment.start_lsn, archive.read_segment(segment)));
    }
    return OkStatus();
  }

  [[nodiscard]] bool has_last_byte() const {
    return std::ranges::any_of(parts,
                               [&](const auto& part) { return part.first + part.second.size() == end_lsn; });
  }

  Lsn start_lsn;
  Lsn end_lsn;
  /// Each with its start.
  std::vector<std::pair<Lsn, std::string>> parts;
};

bool is_overlap_equal(Lsn lsn, std::string_view wal, Lsn other_lsn, std::string_view other_wal) {
  const Lsn start_lsn = std::max(lsn, other_lsn);
  const Lsn end_lsn = std::min(lsn + wal.size(), other_lsn + other_wal.size());
  return start_lsn >= end_lsn || wal.substr(start_lsn - lsn, end_lsn - start_lsn) ==
                                     other_wal.substr(start_lsn - other_lsn, end_lsn - start_lsn);
}

}  // namespace

StatusOr<Lsn> CopiedWal::find_end(Lsn min_lsn) const {
  ASSIGN_OR_RETURN(const auto segments, WalArchive(bucket.objects, timeline).list_segments(min_lsn));
  return std::max(segments.empty() ? min_lsn : segments.back().end_lsn,
                  chunks.empty() ? min_lsn : chunks.rbegin()->first);
}

StatusOr<WalComparison> CopiedWal::compare_wal(const StorePtr& own_objects, Lsn end_lsn) const {
  WalSample own{.start_lsn = Lsn(end_lsn.value - std::min(end_lsn.value, kComparedBytes)),
                .end_lsn = end_lsn};
  WalSample copied = own;
  RETURN_IF_ERROR(copied.add_chunks(bucket, chunks));
  RETURN_IF_ERROR(copied.add_segments(WalArchive(bucket.objects, timeline)));
  if (copied.parts.empty()) return WalComparison::kUnknown;
  RETURN_IF_ERROR(own.add_segments(WalArchive(own_objects, timeline)));
  for (const auto& [lsn, wal] : copied.parts) {
    for (const auto& [own_lsn, own_wal] : own.parts) {
      if (!is_overlap_equal(lsn, wal, own_lsn, own_wal)) return WalComparison::kDifferent;
    }
  }
  return copied.has_last_byte() && own.has_last_byte() ? WalComparison::kEqual : WalComparison::kUnknown;
}

StatusOr<std::set<uint64_t>> list_diverged_timelines(const Bucket& bucket) {
  ASSIGN_OR_RETURN(const auto markers, bucket.root->list(std::string(kDivergencePrefix)));
  std::set<uint64_t> timelines;
  for (const object_store::ObjectInfo& marker : markers) {
    if (uint64_t timeline = 0; absl::SimpleHexAtoi(marker.key.substr(kDivergencePrefix.size()), &timeline))
      timelines.insert(timeline);
  }
  return timelines;
}

Status set_divergence_marker(const Bucket& bucket, uint64_t timeline, bool is_diverged) {
  const std::string key = fmt::format("{}{:016x}", kDivergencePrefix, timeline);
  return is_diverged ? bucket.root->put(key, "diverged") : bucket.root->remove({key});
}

}  // namespace baton::backup
