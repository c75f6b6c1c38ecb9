#pragma once

#include <cstdint>
#include <deque>

#include "common/ids.h"
#include "common/units.h"

namespace baton::compute {

/// Estimates how fast the fastest page server can ingest WAL. Reads no clock.
///
/// A server that keeps up shows only the write rate, so its estimate is optimistic: at least 8 MiB/s, and
/// it follows a rising rate quickly. That of a server that is behind is its mean rate over 1.5 s. The
/// estimate stays as it is while no progress is reported.
class IngestRateEstimator {
 public:
  void record_positions(Lsn commit_lsn, Lsn ingested_lsn, TimePoint now);
  [[nodiscard]] uint64_t get_bytes_per_second() const { return bytes_per_second_; }
  /// Returns the WAL ingested during the latest feedback delay of 0.4 s. Unlike the rate, it falls in a
  /// stall.
  [[nodiscard]] uint64_t get_recent_bytes() const;

 private:
  static constexpr uint64_t kAssumedBytesPerSecond = 8 * kMiB;

  struct Sample {
    TimePoint time;
    Lsn lsn;
  };

  /// Keeps the newest sample that is at least `window` old, and the later ones.
  static void add_sample(std::deque<Sample>& samples, Sample sample, Duration window);
  [[nodiscard]] uint64_t measure_rate(Duration window) const;

  std::deque<Sample> commit_samples_;
  /// The ingested positions of the same calls.
  std::deque<Sample> recent_samples_;
  /// One per change of the ingested position.
  std::deque<Sample> ingest_samples_;
  uint64_t bytes_per_second_ = kAssumedBytesPerSecond;
};

}  // namespace baton::compute
