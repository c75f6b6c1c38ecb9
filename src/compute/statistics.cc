#include "compute/statistics.h"

#include <algorithm>
#include <atomic>
#include <optional>

#include "common/latency_buckets.h"
#include "compute/log/reply_dependency.h"
#include "compute/shared_memory.h"
#include "compute/spec.h"
#include "protocol/monitoring.pb.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "access/xlogrecovery.h"
#include "executor/instrument.h"
#include "libpq/libpq-be.h"
#include "storage/procnumber.h"
}

namespace baton::compute {
namespace {

using Counter = std::atomic<uint64_t>;

/// Processes are spread over this many copies of the counters, so that they rarely share a cache line.
constexpr size_t kStripeCount = 64;

struct Histogram {
  void observe(Duration duration, uint64_t count = 1) {
    counts[std::ranges::lower_bound(kLatencyBucketBounds, to_seconds(duration)) -
           kLatencyBucketBounds.begin()] += count;
    sum_ns += count * (duration / 1ns);
  }

  void add_to(proto::LatencyHistogram& total) const {
    total.mutable_counts()->Resize(kLatencyBucketCount, 0);
    for (int index = 0; index < total.counts_size(); ++index)
      total.set_counts(index, total.counts(index) + counts[index]);
    total.set_sum_ns(total.sum_ns() + sum_ns);
  }

  Counter sum_ns;
  std::array<Counter, kLatencyBucketCount> counts;
};

struct alignas(PG_CACHE_LINE_SIZE) Stripe {
  Counter transaction_count;
  Counter buffer_hit_count;
  Counter buffer_miss_count;
  Histogram commit_latency;
  Histogram page_wait;
};

/// A pooled backend does not wait for its commit's flush. One such commit at a time is timed until its flush,
/// and the commits that follow meanwhile are counted with the same latency.
struct alignas(PG_CACHE_LINE_SIZE) UnflushedCommits {
  /// The backend that raises this from 0 sets the other fields.
  Counter count;
  /// 0 until `start_time` is valid.
  Counter lsn;
  TimePoint start_time;
  std::atomic<TimePoint> ack_deferral_end_time;
};

struct SharedStatistics {
  UnflushedCommits unflushed_commits;
  std::array<Stripe, kStripeCount> stripes;
  Counter throttled_check_count;
  Counter rejected_check_count;
  Counter ingest_lag_bytes;
  std::atomic<float> quota_usage;
};

SharedStatistics* shared = nullptr;
/// Unset for a transaction without a transaction id.
std::optional<TimePoint> commit_start_time;
int64_t counted_buffer_hits = 0;
int64_t counted_buffer_misses = 0;

Stripe& get_stripe() { return shared->stripes[static_cast<size_t>(MyProcNumber) % kStripeCount]; }

void record_commit(TimePoint start_time) {
  UnflushedCommits& commits = shared->unflushed_commits;
  if (get_own_commit_lsn() <= get_quorum_flush_lsn()) {
    get_stripe().commit_latency.observe(Clock::now() - start_time);
  } else if (commits.count++ == 0) {
    commits.start_time = start_time;
    commits.lsn = get_own_commit_lsn().value;
    // The flush may have ended before the proposer could see `lsn`.
    record_quorum_flush(get_quorum_flush_lsn());
  }
}

void count_transaction(XactEvent event, void* /*argument*/) {
  static const bool is_client = MyProcPort != nullptr && MyProcPort->user_name != kAgentRole;
  if (!is_client) return;
  if (event == XACT_EVENT_PRE_COMMIT && TransactionIdIsValid(GetTopTransactionIdIfAny())) {
    commit_start_time = Clock::now();
  } else if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT) {
    Stripe& stripe = get_stripe();
    const std::optional<TimePoint> start_time = std::exchange(commit_start_time, std::nullopt);
    if (start_time && event == XACT_EVENT_COMMIT) record_commit(*start_time);
    ++stripe.transaction_count;
    const BufferUsage& usage = pgBufferUsage;
    stripe.buffer_hit_count +=
        usage.shared_blks_hit - std::exchange(counted_buffer_hits, usage.shared_blks_hit);
    stripe.buffer_miss_count +=
        usage.shared_blks_read - std::exchange(counted_buffer_misses, usage.shared_blks_read);
  }
}

}  // namespace

void init_statistics() {
  register_shared_state("baton statistics", &shared);
  RegisterXactCallback(count_transaction, nullptr);
}

std::string serialize_statistics() {
  proto::ComputeStatistics total;
  for (const Stripe& stripe : shared->stripes) {
    total.set_transaction_count(total.transaction_count() + stripe.transaction_count);
    total.set_buffer_hit_count(total.buffer_hit_count() + stripe.buffer_hit_count);
    total.set_buffer_miss_count(total.buffer_miss_count() + stripe.buffer_miss_count);
    stripe.commit_latency.add_to(*total.mutable_commit_latency());
    stripe.page_wait.add_to(*total.mutable_page_wait());
  }
  total.set_lsn(get_spec().is_replica() ? GetXLogReplayRecPtr(nullptr) : GetXLogInsertRecPtr());
  total.set_throttled_check_count(shared->throttled_check_count);
  total.set_rejected_check_count(shared->rejected_check_count);
  total.set_ingest_lag_bytes(shared->ingest_lag_bytes);
  total.set_quota_usage(shared->quota_usage);
  return total.SerializeAsString();
}

void record_quorum_flush(Lsn commit_lsn) {
  UnflushedCommits& commits = shared->unflushed_commits;
  uint64_t lsn = commits.lsn;
  if (lsn == 0 || lsn > commit_lsn.value || !commits.lsn.compare_exchange_strong(lsn, 0)) return;
  const Duration latency = Clock::now() - std::max(commits.start_time, commits.ack_deferral_end_time.load());
  get_stripe().commit_latency.observe(latency, commits.count.exchange(0));
}

void record_ack_deferral_end(TimePoint now) { shared->unflushed_commits.ack_deferral_end_time = now; }

void record_page_wait(Duration duration) { get_stripe().page_wait.observe(duration); }

void record_write_limit(bool is_rejecting, uint64_t ingest_lag_bytes, float quota_usage) {
  shared->ingest_lag_bytes = ingest_lag_bytes;
  shared->quota_usage = quota_usage;
  ++(is_rejecting ? shared->rejected_check_count : shared->throttled_check_count);
}

}  // namespace baton::compute
