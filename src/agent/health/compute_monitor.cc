#include "agent/health/compute_monitor.h"

#include <numeric>

#include "agent/process/compute.h"
#include "common/latency_buckets.h"

namespace baton::agent {
namespace {

/// Slightly less than two probe intervals.
constexpr Duration kSampleInterval = 900ms;
constexpr size_t kMaxSampleCount = 300;
constexpr size_t kLoadSampleCount = 5;
constexpr Duration kRetention = 5min;
/// Throttling that resumes within this time belongs to the same period, which bounds the event rate.
constexpr Duration kThrottleEndDelay = 5s;
/// The compute throttles from this fraction of the log quota.
constexpr float kThrottleQuotaUsage = 0.8;

using BucketCounts = std::array<double, kLatencyBucketCount>;

BucketCounts subtract_counts(const proto::LatencyHistogram& current,
                             const proto::LatencyHistogram& previous) {
  BucketCounts counts;
  std::ranges::transform(current.counts(), previous.counts(), counts.begin(), std::minus());
  return counts;
}

double sum_counts(const BucketCounts& counts) { return std::reduce(counts.begin(), counts.end()); }

/// Interpolates within a bucket, as Prometheus does.
double estimate_quantile(const BucketCounts& counts, double quantile) {
  double rank = quantile * sum_counts(counts);
  if (rank == 0) return 0;
  double lower_bound = 0;
  for (size_t index = 0; index < kLatencyBucketBounds.size(); ++index) {
    if (rank <= counts[index])
      return std::lerp(lower_bound, kLatencyBucketBounds[index], rank / counts[index]);
    rank -= counts[index];
    lower_bound = kLatencyBucketBounds[index];
  }
  return lower_bound;
}

proto::ComputeActivity::Sample make_sample(const proto::ComputeStatistics& current,
                                           const proto::ComputeStatistics& previous, double seconds) {
  const BucketCounts commit_counts = subtract_counts(current.commit_latency(), previous.commit_latency());
  proto::ComputeActivity::Sample sample;
  sample.set_time_us(get_unix_time_us());
  sample.set_transactions_per_second((current.transaction_count() - previous.transaction_count()) / seconds);
  sample.set_commits_per_second(sum_counts(commit_counts) / seconds);
  sample.set_wal_bytes_per_second((current.lsn() - previous.lsn()) / seconds);
  sample.set_commit_p50_seconds(estimate_quantile(commit_counts, 0.5));
  sample.set_commit_p99_seconds(estimate_quantile(commit_counts, 0.99));
  sample.set_page_wait_p99_seconds(
      estimate_quantile(subtract_counts(current.page_wait(), previous.page_wait()), 0.99));
  return sample;
}

}  // namespace

bool ComputeMonitor::Entry::is_running() const {
  const auto locked_compute = compute.lock();
  return locked_compute && locked_compute->get_end_cause().ok();
}

bool ComputeMonitor::is_due(const Compute& compute) const {
  const auto entry = entries_.find(compute.get_label());
  return entry == entries_.end() || Clock::now() >= entry->second.sample_time + kSampleInterval;
}

void ComputeMonitor::record_statistics(const std::shared_ptr<const Compute>& compute,
                                       const std::string& serialized) {
  proto::ComputeStatistics current;
  if (!current.ParseFromString(serialized) || current.commit_latency().counts_size() != kLatencyBucketCount ||
      current.page_wait().counts_size() != kLatencyBucketCount) {
    return;
  }
  const auto [position, is_new] = entries_.try_emplace(compute->get_label());
  Entry& entry = position->second;
  if (is_new) {
    const proto::ComputeInfo info = compute->get_info();
    entry = {compute, compute->get_tenant()->name(), TimelineId(info.timeline()), Term(info.term())};
  } else {
    entry.samples.push_back(
        make_sample(current, entry.statistics, to_seconds(Clock::now() - entry.sample_time)));
    if (entry.samples.size() > kMaxSampleCount) entry.samples.pop_front();
    entry.recent_lsns.push_back(entry.statistics.lsn());
    if (entry.recent_lsns.size() > kLoadSampleCount) entry.recent_lsns.pop_front();
  }
  report_throttling(entry, current);
  entry.statistics = std::move(current);
  entry.sample_time = Clock::now();
}

void ComputeMonitor::record_horizons(const Compute& compute, double id_age, double slot_lag_bytes) {
  const auto entry = entries_.find(compute.get_label());
  if (entry == entries_.end()) return;
  entry->second.id_age = id_age;
  entry->second.slot_lag_bytes = slot_lag_bytes;
}

void ComputeMonitor::expire_entries() {
  std::erase_if(entries_, [](const auto& item) {
    return !item.second.is_running() && Clock::now() > item.second.sample_time + kRetention;
  });
}

void ComputeMonitor::report_throttling(Entry& entry, const proto::ComputeStatistics& current) {
  const auto record_event = [&](const std::string& description) {
    node_.events->record_event(entry.timeline, "throttle", description, entry.term);
  };
  const bool is_rejecting = current.rejected_check_count() != entry.statistics.rejected_check_count();
  if (!is_rejecting && current.throttled_check_count() == entry.statistics.throttled_check_count()) {
    if (!entry.throttle_start_time || Clock::now() < entry.last_throttle_time + kThrottleEndDelay) return;
    record_event(fmt::format("writes are no longer limited, after {:.0f} s",
                             to_seconds(entry.last_throttle_time - *entry.throttle_start_time)));
    entry.throttle_start_time.reset();
    entry.has_reported_rejection = false;
    return;
  }
  entry.last_throttle_time = Clock::now();
  if (is_rejecting && !std::exchange(entry.has_reported_rejection, true)) {
    record_event("writes are rejected: WAL that is not in object storage has filled the log quota");
  } else if (!entry.throttle_start_time && current.quota_usage() >= kThrottleQuotaUsage) {
    record_event(
        fmt::format("writes are throttled: WAL that is not in object storage uses {:.0f}% of the log quota",
                    100 * current.quota_usage()));
  } else if (!entry.throttle_start_time) {
    record_event(fmt::format("writes are throttled: the page servers are {} KiB behind the log",
                             current.ingest_lag_bytes() / kKiB));
  }
  entry.throttle_start_time = entry.throttle_start_time.value_or(entry.last_throttle_time);
}

void ComputeMonitor::collect_metrics(metrics::Snapshot& snapshot) const {
  for (const auto& [label, entry] : entries_) {
    if (!entry.is_running()) continue;
    const bool is_replica = entry.term == Term();
    // A tenant can have several replicas on one agent.
    const prometheus::Labels labels = {
        {"tenant", entry.tenant_name},
        {"compute", is_replica ? label.substr(label.find(' ') + 1) : "primary"}};
    const auto add_histogram = [&](const char* name, const char* help,
                                   const proto::LatencyHistogram& histogram) {
      snapshot.add_histogram(name, help, labels, kLatencyBucketBounds,
                             {histogram.counts().data(), kLatencyBucketCount}, histogram.sum_ns() / 1e9);
    };
    const proto::ComputeStatistics& statistics = entry.statistics;
    snapshot.add_counter("baton_compute_transactions_total", "Client transactions that ended", labels,
                         statistics.transaction_count());
    snapshot.add_counter("baton_compute_buffer_hits_total", "Pages that clients found in shared buffers",
                         labels, statistics.buffer_hit_count());
    snapshot.add_counter("baton_compute_buffer_misses_total", "Pages that clients read into shared buffers",
                         labels, statistics.buffer_miss_count());
    snapshot.add_gauge("baton_compute_lsn_bytes",
                       "A primary's insert position or a replica's replay position", labels,
                       statistics.lsn());
    add_histogram("baton_compute_page_wait_seconds", "Waits for a page server's reply",
                  statistics.page_wait());
    if (is_replica) continue;
    add_histogram("baton_compute_commit_seconds",
                  "Commits of transactions that wrote, with the quorum's flush", statistics.commit_latency());
    snapshot.add_gauge("baton_compute_term", "The primary's term", labels, entry.term.value);
    snapshot.add_gauge("baton_compute_xid_age", "The age of the oldest unfrozen transaction or multixact id",
                       labels, entry.id_age);
    snapshot.add_gauge("baton_compute_slot_lag_bytes", "WAL that the oldest replication slot retains", labels,
                       entry.slot_lag_bytes);
    snapshot.add_gauge("baton_compute_is_throttled", "1 while writes are throttled or rejected", labels,
                       entry.throttle_start_time.has_value());
  }
}

proto::ComputeActivityList ComputeMonitor::list_activity(TimelineId timeline) const {
  proto::ComputeActivityList list;
  for (const auto& [label, entry] : entries_) {
    if (entry.timeline != timeline) continue;
    proto::ComputeActivity& activity = *list.add_computes();
    activity.set_is_replica(entry.term == Term());
    activity.set_term(entry.term.value);
    activity.set_is_running(entry.is_running());
    activity.set_lsn(entry.statistics.lsn());
    activity.mutable_samples()->Assign(entry.samples.begin(), entry.samples.end());
  }
  return list;
}

proto::TrafficList ComputeMonitor::list_traffic(Duration window) const {
  const double window_us = to_seconds(window) * 1e6;
  const auto start_time_us = get_unix_time_us() - static_cast<int64_t>(window_us);
  proto::TrafficList list;
  for (const auto& [label, entry] : entries_) {
    if (entry.term == Term()) continue;
    proto::TrafficList::Primary& primary = *list.add_primaries();
    primary.set_timeline(entry.timeline.value);
    primary.set_is_running(entry.is_running());
    for (size_t index = 1; index < entry.samples.size(); ++index) {
      const proto::ComputeActivity::Sample& sample = entry.samples[index];
      const int64_t duration_us =
          sample.time_us() - std::max(entry.samples[index - 1].time_us(), start_time_us);
      if (duration_us <= 0) continue;
      const auto share = static_cast<float>(static_cast<double>(duration_us) / window_us);
      primary.set_wal_bytes_per_second(primary.wal_bytes_per_second() +
                                       share * sample.wal_bytes_per_second());
      primary.set_transactions_per_second(primary.transactions_per_second() +
                                          share * sample.transactions_per_second());
    }
  }
  return list;
}

proto::PrimaryLoadList ComputeMonitor::list_primary_load(TimelineId timeline) const {
  proto::PrimaryLoadList list;
  for (const auto& [label, entry] : entries_) {
    if (timeline != TimelineId() && entry.timeline != timeline) continue;
    if (entry.samples.empty() || !entry.is_running()) continue;
    proto::PrimaryLoad& load = *(entry.term == Term() ? list.add_replicas() : list.add_primaries());
    load.set_timeline(entry.timeline.value);
    load.set_term(entry.term.value);
    load.set_is_throttled(entry.throttle_start_time.has_value());
    *load.mutable_latest_sample() = entry.samples.back();
    const size_t sample_count = entry.recent_lsns.size();
    if (sample_count == kLoadSampleCount) load.set_earlier_lsn(entry.recent_lsns.front());
    const float weight = 1 / static_cast<float>(sample_count);
    for (size_t index = entry.samples.size() - sample_count; index < entry.samples.size(); ++index) {
      const proto::ComputeActivity::Sample& sample = entry.samples[index];
      load.set_transactions_per_second(load.transactions_per_second() +
                                       weight * sample.transactions_per_second());
      load.set_wal_bytes_per_second(load.wal_bytes_per_second() + weight * sample.wal_bytes_per_second());
      load.set_commit_p99_seconds(std::max(load.commit_p99_seconds(), sample.commit_p99_seconds()));
    }
  }
  return list;
}

}  // namespace baton::agent
