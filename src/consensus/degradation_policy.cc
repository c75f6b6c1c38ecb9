#include "consensus/degradation_policy.h"

#include <algorithm>
#include <vector>

namespace baton::consensus {
namespace {

constexpr Duration kWindowDuration = 1s;
/// From this many samples, the highest one is an outlier.
constexpr size_t kMinSampleCountForOutlier = 8;

/// A machine is worse if its latency exceeds this multiple of the other's by the resource's margin.
constexpr int kLatencyFactor = 2;
/// Above any difference between zones, and below one TCP retransmission timeout.
constexpr Duration kNetworkMargin = 10ms;
constexpr Duration kDiskMargin = 50ms;

/// Twice kWindowDuration, so that no single stall suffices.
constexpr Duration kConfirmationDuration = 2s;
constexpr Duration kRankDelay = 750ms;
constexpr Duration kMaxReportGap = 3s;
constexpr Duration kOwnLatencyLifetime = 5s;
constexpr Duration kVerdictInterval = 5s;
/// Beyond this many takeovers within the lifetime, each one multiplies the confirmation time by 4.
constexpr size_t kUndelayedTakeoverCount = 2;
constexpr Duration kTakeoverLifetime = 10min;

}  // namespace

void LatencyWindow::end_probe(TimePoint now, Duration excluded) {
  const TimePoint start = std::exchange(probe_start_, std::nullopt).value_or(now);
  std::erase_if(samples_, [&](const Sample& sample) { return sample.start + kWindowDuration < now; });
  samples_.push_back({start, std::max(now - start - excluded, Duration())});
}

std::optional<Duration> LatencyWindow::get_latency(TimePoint now) const {
  if (samples_.empty() && !probe_start_) return std::nullopt;
  std::vector<Duration> latencies = {Duration()};
  for (const Sample& sample : samples_) latencies.push_back(sample.latency);
  std::ranges::sort(latencies, std::greater());
  return std::max(latencies[samples_.size() >= kMinSampleCountForOutlier ? 1 : 0],
                  now - probe_start_.value_or(now));
}

bool is_suspect(MachineLatency latency) {
  return latency.network > kNetworkMargin || latency.disk > kDiskMargin;
}

Duration DegradationPolicy::Comparison::add_report(Duration primary, Duration own, Duration margin,
                                                   TimePoint now) {
  std::erase_if(own_latencies_, [&](const auto& entry) {
    return entry.first + kOwnLatencyLifetime < now || entry.second <= own;
  });
  own_latencies_.emplace_back(now, own);
  const bool is_worse = primary > kLatencyFactor * own_latencies_.front().second + margin;
  start_ = is_worse ? std::optional(start_.value_or(now)) : std::nullopt;
  return now - start_.value_or(now);
}

std::optional<DegradationPolicy::Cause> DegradationPolicy::handle_report(Term term, MachineLatency primary,
                                                                         std::optional<MachineLatency> own,
                                                                         size_t rank, TimePoint now) {
  if (term < term_) return std::nullopt;
  if (term > term_ || !own || now > report_time_ + kMaxReportGap) {
    network_.interrupt();
    disk_.interrupt();
  }
  term_ = term;
  report_time_ = now;
  if (!own) return std::nullopt;
  const Duration network_duration = network_.add_report(primary.network, own->network, kNetworkMargin, now);
  const Duration disk_duration = disk_.add_report(primary.disk, own->disk, kDiskMargin, now);

  std::erase_if(takeover_times_, [&](TimePoint time) { return time + kTakeoverLifetime < now; });
  const size_t excess_count =
      takeover_times_.size() + 1 - std::min(takeover_times_.size() + 1, kUndelayedTakeoverCount);
  const Duration required_duration =
      kConfirmationDuration * (1 << (2 * excess_count)) + kRankDelay * static_cast<int>(rank);
  if (now < next_verdict_time_) return std::nullopt;
  if (network_duration >= required_duration) return Cause::kNetwork;
  // Every commit needs the network, so a better disk does not make up for a worse network.
  if (disk_duration >= required_duration && own->network <= primary.network + kNetworkMargin)
    return Cause::kDisk;
  return std::nullopt;
}

void DegradationPolicy::handle_capacity_result(bool has_capacity, TimePoint now) {
  next_verdict_time_ = now + kVerdictInterval;
  if (has_capacity) takeover_times_.push_back(now);
}

}  // namespace baton::consensus
