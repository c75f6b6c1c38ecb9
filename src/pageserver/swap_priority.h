#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "common/ids.h"
#include "common/units.h"

namespace baton::pageserver {

/// The timelines whose primary is being replaced. Thread-safe.
class SwapList {
 public:
  /// Agents repeat their notice until the new primary has served its first requests.
  static constexpr Duration kNoticeLifetime = 1500ms;

  void record_notice(TimelineId timeline, TimePoint now);
  [[nodiscard]] bool has_any_swap(TimePoint now) const;
  [[nodiscard]] bool has_swap(TimelineId timeline, TimePoint now) const;

 private:
  mutable std::mutex mutex_;
  absl::flat_hash_map<TimelineId, TimePoint> expiry_times_;
  TimePoint last_expiry_time_;
};

/// Decides when one shard's ingest pauses for the swaps of other timelines, which wait for their own backlog
/// and then for a series of page reads. Only a shard that lags pauses, so a server that keeps up delays no
/// one.
class IngestPause {
 public:
  static constexpr Duration kMinLagDuration = 1s;
  /// The longest pause, and that of a shard with waiting readers. Ingest then runs for as long as it paused.
  static constexpr Duration kMaxDuration = 10s;
  static constexpr Duration kMaxDurationWithReaders = 4s;

  IngestPause(const SwapList& swaps, TimelineId timeline) : swaps_(swaps), timeline_(timeline) {}

  /// `backlog_bytes` is the committed WAL that the shard has not ingested.
  void record_backlog(uint64_t backlog_bytes, TimePoint now);
  [[nodiscard]] bool should_pause(bool has_waiting_readers, TimePoint now);

 private:
  const SwapList& swaps_;
  TimelineId timeline_;
  std::optional<TimePoint> lag_start_time_;
  std::optional<TimePoint> pause_start_time_;
  TimePoint next_pause_time_;
};

}  // namespace baton::pageserver
