// Implements read_with_io.

#include <algorithm>
#include <tuple>

#include "pageserver/context.h"
#include "pageserver/read/disk_ring.h"

namespace baton::pageserver {
namespace {

/// Indexes, blocks and blocks that continue a chain, each from the disk and then from object storage.
constexpr int kMaxRoundCount = 8;
/// Another object request costs more than this many unused bytes.
constexpr uint64_t kMaxDownloadGapBytes = 32 * kKiB;
constexpr uint64_t kMaxGroupBytes = kMiB;

/// Nearby ranges of one layer, which one request reads.
struct RangeGroup {
  [[nodiscard]] const Layer& get_layer() const { return *ranges.front().layer; }
  [[nodiscard]] uint64_t get_offset() const { return ranges.front().offset; }

  std::span<const MissingRange> ranges;
  uint64_t size_bytes = 0;
  std::shared_ptr<char[]> buffer;
};

std::vector<RangeGroup> group_ranges(std::vector<MissingRange>& ranges, uint64_t max_gap_bytes) {
  const auto get_position = [](const MissingRange& range) {
    return std::tuple(range.layer->info.id(), range.offset, range.size_bytes);
  };
  std::ranges::sort(ranges, {}, get_position);
  ranges.erase(std::ranges::unique(ranges, {}, get_position).begin(), ranges.end());
  std::vector<RangeGroup> groups;
  for (const MissingRange& range : ranges) {
    if (groups.empty() || groups.back().get_layer().file != range.layer->file ||
        groups.back().size_bytes >= kMaxGroupBytes ||
        range.offset > groups.back().get_offset() + groups.back().size_bytes + max_gap_bytes) {
      groups.push_back({{&range, 1}});
    }
    RangeGroup& group = groups.back();
    group.ranges = {group.ranges.data(), &range + 1};
    group.size_bytes = std::max(group.size_bytes, range.offset + range.size_bytes - group.get_offset());
  }
  return groups;
}

/// Gives `reader` the ranges of `group` that pass their checksums, and returns their number.
size_t add_intact_ranges(ViewReader& reader, const RangeGroup& group) {
  size_t count = 0;
  for (const MissingRange& range : group.ranges) {
    const char* bytes = group.buffer.get() + (range.offset - group.get_offset());
    if (!range.matches_bytes(range.layer->info.id(), {bytes, range.size_bytes})) continue;
    reader.add_fetched_range(range, {group.buffer, bytes});
    ++count;
  }
  return count;
}

enum class DiskResult {
  kFetched,
  /// The ring is full, or a file is closed or is the only copy and damaged.
  kNeedsThread,
  kAbsent,
};

Task<DiskResult> fetch_from_disk(DiskCache* cache, ViewReader* reader, std::vector<MissingRange>* ranges) {
  std::vector<RangeGroup> groups = group_ranges(*ranges, 0);
  std::erase_if(groups, [](const RangeGroup& group) { return LayerStore::is_absent(group.get_layer()); });
  if (groups.empty()) co_return DiskResult::kAbsent;
  std::vector<DescriptorPtr> descriptors;
  std::vector<DiskRead> reads;
  for (RangeGroup& group : groups) {
    const DescriptorPtr& descriptor =
        descriptors.emplace_back(cache->find_descriptor(*group.get_layer().file));
    if (!descriptor) co_return DiskResult::kNeedsThread;
    group.buffer = std::make_shared_for_overwrite<char[]>(group.size_bytes);
    reads.push_back({descriptor->get(), group.get_offset(), {group.buffer.get(), group.size_bytes}});
  }
  if (!co_await read_from_disk(reads)) co_return DiskResult::kNeedsThread;
  DiskResult result = DiskResult::kAbsent;
  for (const RangeGroup& group : groups) {
    if (add_intact_ranges(*reader, group) > 0) {
      group.get_layer().file->record_hit(group.get_offset(), group.size_bytes);
      result = DiskResult::kFetched;
    } else if (!group.get_layer().is_uploaded()) {
      co_return DiskResult::kNeedsThread;
    }
  }
  co_return result;
}

/// Returns whether `reader` has received any range.
Task<StatusOr<bool>> download_ranges(Context* context, TimelineId timeline, ViewReader* reader,
                                     std::vector<MissingRange> ranges) {
  std::vector<RangeGroup> groups = group_ranges(ranges, kMaxDownloadGapBytes);
  std::vector<Task<Status>> downloads;
  downloads.reserve(groups.size());
  for (RangeGroup& group : groups) {
    downloads.push_back(context->download_pool.run(timeline, [context, &group]() -> Status {
      const std::vector<LayerRange> parts(group.ranges.begin(), group.ranges.end());
      group.buffer = std::make_shared_for_overwrite<char[]>(group.size_bytes);
      return context->layers.fetch_ranges(group.get_layer(), parts, {group.buffer.get(), group.size_bytes});
    }));
  }
  const std::vector<Status> results = co_await await_all(std::move(downloads));
  size_t range_count = 0;
  for (size_t index = 0; index < groups.size(); ++index) {
    // Other errors may concern a range that the read turns out not to need.
    if (absl::IsUnavailable(results[index])) co_return results[index];
    if (results[index].ok()) range_count += add_intact_ranges(*reader, groups[index]);
  }
  co_return range_count > 0;
}

}  // namespace

Task<Status> read_with_io(Context* context, ViewPtr view, std::function<Status(ViewReader&)> read,
                          std::vector<MissingRange> missing_ranges) {
  const TimelineId timeline = view->timeline;
  ViewReader reader(context->storage, *view, IoMode::kNonBlocking);
  const auto try_read = [&](IoMode mode) {
    reader.set_mode(mode);
    return read(reader);
  };
  bool has_read_disk = false;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    DiskResult result = has_read_disk ? DiskResult::kAbsent : DiskResult::kNeedsThread;
    // The last round leaves a chain of many blocks to a thread.
    if (!has_read_disk && !missing_ranges.empty() && round + 1 < kMaxRoundCount)
      result = co_await fetch_from_disk(&context->cache, &reader, &missing_ranges);
    // Nothing is downloaded while the disk may have an image that makes it unnecessary.
    if (result == DiskResult::kAbsent) {
      CO_ASSIGN_OR_RETURN(const bool has_progress,
                          co_await download_ranges(context, timeline, &reader, missing_ranges));
      if (!has_progress) break;
    }
    has_read_disk = result == DiskResult::kNeedsThread;
    Status status;
    if (has_read_disk) {
      status = co_await context->read_pool.run(timeline, [&] { return try_read(IoMode::kLocal); });
    } else {
      status = try_read(IoMode::kNonBlocking);
    }
    if (!is_miss(status)) co_return status;
    missing_ranges = reader.take_missing_ranges();
  }
  co_return co_await context->download_pool.run(timeline, [&] { return try_read(IoMode::kRemote); });
}

}  // namespace baton::pageserver
