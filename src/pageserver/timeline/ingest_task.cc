#include <absl/functional/function_ref.h>
#include <spdlog/spdlog.h>

#include "log_client/log_reader.h"
#include "pageserver/distribution/share_reader.h"
#include "pageserver/remote/restoration.h"
#include "pageserver/timeline/tasks.h"
#include "runtime/metrics.h"

namespace baton::pageserver {
namespace {

/// How long a keeper holds a read while there is no new WAL.
constexpr Duration kPollWait = 250ms;
/// After a smaller chunk the next read is delayed, unless a reader waits. Reading each commit as it
/// arrives would cost the keeper and this node a round trip per commit.
constexpr size_t kBatchBytes = kMiB;
constexpr Duration kBatchDelay = 10ms;
/// A shard with less WAL per second, and without a request in the last kRequestedDuration, reads at multiples
/// of kQuietReadInterval. All such shards then share their packets to each keeper.
constexpr double kQuietBytesPerSecond = kMiB;
constexpr Duration kRequestedDuration = 200ms;
constexpr Duration kQuietReadInterval = 100ms;
/// Waiting readers and other timelines of the event loop get a turn after each slice of a chunk.
constexpr size_t kSliceBytes = 512 * kKiB;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kReplayRetryDelay = 30s;
constexpr Duration kRelativeSearchInterval = 1s;
constexpr Duration kProgressInterval = 100ms;
/// Applies after kBatchBytes of progress. Writers measure the ingest rate by these reports.
constexpr Duration kBulkProgressInterval = 5ms;
/// With many shards, each reads and reports only after these multiples of kBatchBytes, which are well within
/// the writers' window.
constexpr uint32_t kMaxShareBatchCount = 4;
constexpr uint32_t kMaxProgressBatchCount = 3;
constexpr Duration kUnchangedProgressInterval = 1s;
constexpr size_t kMaxFrozenMemtableCount = 4;
/// A memtable below this size waits kSmallMemtableDelayFactor seal intervals.
constexpr uint64_t kSmallMemtableBytes = kMiB;
constexpr int kSmallMemtableDelayFactor = 20;
/// Bounds the WAL that attaching replays, in memtable sizes, for shards that store little of it.
constexpr uint64_t kMaxWalDistanceFactor = 4;
/// Also bounds it, unless a memtable is larger: writers are throttled while a slow page server would have to
/// replay twice as much beyond the uploaded layers.
constexpr uint64_t kMaxWalDistanceBytes = 32 * kMiB;
/// Both bounds grow with the shard count up to this factor, so that a shard seals by its own bytes. Keepers
/// retain that much WAL by default, so a restart needs no object storage.
constexpr uint32_t kMaxShardDistanceFactor = 16;
/// They do not grow while a follower is further behind than this, because it can skip only uploaded WAL.
constexpr uint64_t kMaxFollowerLagBytes = 16 * kMiB;
constexpr Duration kFollowerTimeout = 200ms;

Task<> freeze_if_follower_lags(TimelinePtr timeline, std::string address) {
  proto::GetIngestedLsnRequest request;
  request.set_timeline(timeline->key.timeline.value);
  request.mutable_shard()->set_index(timeline->key.shard.index);
  request.mutable_shard()->set_count(timeline->key.shard.count);
  const Lsn lsn = timeline->ingested_lsn;
  const auto reply = co_await timeline->client.call<proto::IngestedLsn>(address, request, kFollowerTimeout);
  if (timeline->is_running() && (!reply.ok() || Lsn(reply->lsn()) + kMaxFollowerLagBytes < lsn))
    timeline->freeze_memtable();
}

class IngestTask {
 public:
  explicit IngestTask(Timeline& timeline)
      : timeline_(timeline),
        context_(timeline.context),
        tenant_(timeline.tenant),
        reader_(&timeline.client, log_client::WalArchive(context_.objects, timeline.key.timeline),
                context_.download_pool.get_executor(), timeline.key.timeline, tenant_->keepers(),
                context_.zone),
        log_(timeline.key, "ingest") {
    reader_.set_access_handler([&timeline](bool has_access) { timeline.has_keeper_access = has_access; });
  }

  Task<> run() {
    while (timeline_.is_running()) {
      const Status status = co_await (timeline_.ingester ? ingest_next_chunk() : restore_ingester());
      if (!timeline_.is_running()) break;
      if (!status.ok() || is_failing_) report_result(status);
      if (timeline_.gate.take_read_flag()) timeline_.last_activity_time = request_time_ = Clock::now();
      if (should_freeze()) timeline_.freeze_memtable();
      check_followers();
      report_progress();
      detach_if_idle();
      if (!status.ok()) co_await sleep_for(kRetryDelay);
    }
  }

 private:
  void report_result(const Status& status) {
    is_failing_ = !status.ok();
    // The log of an ARCHIVED timeline is deleted.
    if (!timeline_.tenant->has_history_end()) log_.record_result(status);
    timeline_.handle_storage_error(status);
    // Readers turn to another page server instead of waiting for their timeout.
    const StatusCode code = absl::IsDataLoss(status) ? status.code() : StatusCode::kUnavailable;
    timeline_.gate.set_error(
        status.ok() ? status : make_error(code, "cannot ingest {}: {}", to_string(timeline_.key), status));
  }

  Task<Status> restore_ingester() {
    const Lsn lsn = timeline_.layers.get_sealed_lsn();
    const ViewPtr view = timeline_.layers.make_view();
    std::unique_ptr<wal::Ingester> ingester;
    const Status status = co_await read_with_io(&context_, view, [&](ViewReader& reader) -> Status {
      ASSIGN_OR_RETURN(const auto snapshot, reader.read_image(kSnapshotKey, lsn));
      if (!snapshot || snapshot->lsn != lsn)
        return make_error(StatusCode::kDataLoss, "no ingest state at lsn={}", lsn);
      ASSIGN_OR_RETURN(ingester, wal::Ingester::restore(snapshot->bytes));
      return OkStatus();
    });
    // The runs may have changed meanwhile; the next attempt then starts from their new end.
    if (lsn != timeline_.layers.get_sealed_lsn()) co_return OkStatus();
    CO_RETURN_IF_ERROR(status);
    timeline_.ingester = std::move(ingester);
    timeline_.ingest_error = OkStatus();
    timeline_.ingested_lsn = lsn;
    timeline_.layers.reset_memtables(lsn);
    timeline_.publish_layers();
    co_return OkStatus();
  }

  Task<Status> ingest_next_chunk() {
    if (!timeline_.ingest_error.ok()) {
      // The WAL may have been damaged in transit or on one keeper.
      if (Clock::now() > replay_retry_time_) timeline_.ingester.reset();
      co_return timeline_.ingest_error;
    }
    if (has_too_many_frozen_memtables() || pause_.should_pause(timeline_.gate.has_waiters(), Clock::now())) {
      co_await timeline_.changed.wait(Clock::now() + kPollWait);
      co_return OkStatus();
    }
    if (Clock::now() < next_read_time_ && !timeline_.gate.has_waiters()) {
      co_await timeline_.reader_waiting.wait(next_read_time_);
    }
    if (std::exchange(tenant_, timeline_.tenant)->keepers().generation() !=
        timeline_.tenant->keepers().generation()) {
      reader_.set_configuration(tenant_->keepers());
    }
    if (!timeline_.ingester) co_return OkStatus();
    is_caught_up_ = false;
    // A read that does not complete counts as lag.
    pause_.record_backlog(UINT64_MAX, Clock::now());
    const Lsn lsn = timeline_.ingester->get_received_lsn();
    const Duration wait = is_failing_ ? 0ms : kPollWait;
    co_return co_await (timeline_.key.shard.count == 1 ? ingest_log(lsn, wait) : ingest_share(lsn, wait));
  }

  Task<Status> ingest_share(Lsn lsn, Duration wait) {
    auto result = co_await share_reader_.read_chunk(wait);
    if (absl::IsOutOfRange(result.status())) co_return co_await handle_missing_wal(lsn);
    if (absl::IsInvalidArgument(result.status())) co_return stop_ingester(result.status().message());
    CO_ASSIGN_OR_RETURN(const ShardChunk chunk, std::move(result));
    timeline_.advance_read_position(chunk.read_position);
    if (!timeline_.ingester || !timeline_.is_running()) co_return OkStatus();
    record_chunk(chunk.wal.get_size_bytes(), std::max(lsn, chunk.wal.end_lsn), chunk.commit_lsn,
                 chunk.background_rate_bytes);
    if (chunk.wal.get_size_bytes() == 0) co_return OkStatus();
    schedule_next_share_read(chunk.wal.end_lsn - lsn);
    co_return fill_memtable(chunk.wal.get_size_bytes(), [&](Memtable& memtable) {
      if (chunk.wal.omits_versions) memtable.mark_ignored_version();
      return timeline_.ingester->ingest_share(chunk.wal, memtable);
    });
  }

  Task<Status> ingest_log(Lsn lsn, Duration wait) {
    auto result = co_await reader_.read(lsn, wait);
    if (absl::IsOutOfRange(result.status())) co_return co_await handle_missing_wal(lsn);
    CO_ASSIGN_OR_RETURN(const auto chunk, std::move(result));
    record_chunk(chunk.wal.size(), lsn + chunk.wal.size(), chunk.commit_lsn, chunk.background_rate_bytes);
    if (chunk.wal.empty()) co_return OkStatus();
    schedule_next_read(chunk.wal.size());
    proto::CommittedPosition position;
    position.set_lsn(lsn.value + chunk.wal.size());
    position.set_term(chunk.end_term.value);
    position.set_nonce(chunk.end_nonce);
    *position.mutable_history() = chunk.history;
    timeline_.advance_read_position(position);
    // Only this task creates an ingester, so one that still exists is still at `lsn`.
    for (size_t offset = 0; offset < chunk.wal.size() && timeline_.ingester && timeline_.is_running();) {
      const std::string_view slice = std::string_view(chunk.wal).substr(offset, kSliceBytes);
      CO_RETURN_IF_ERROR(fill_memtable(
          slice.size(), [&](Memtable& memtable) { return timeline_.ingester->ingest(slice, memtable); }));
      offset += kSliceBytes;
      if (offset < chunk.wal.size()) co_await asio::post(timeline_.executor, asio::use_awaitable);
      while (pause_.should_pause(timeline_.gate.has_waiters(), Clock::now())) co_await sleep_for(kRetryDelay);
    }
    co_return OkStatus();
  }

  /// A swap gets twice the memory, so that it does not wait for a slow disk.
  [[nodiscard]] bool has_too_many_frozen_memtables() const {
    const size_t count = timeline_.layers.get_frozen_memtables().size();
    return count >= kMaxFrozenMemtableCount &&
           (count >= 2 * kMaxFrozenMemtableCount ||
            !context_.swaps.has_swap(timeline_.key.timeline, Clock::now()));
  }

  void record_chunk(size_t size_bytes, Lsn end_lsn, Lsn commit_lsn, uint64_t background_rate_bytes) {
    is_caught_up_ = size_bytes == 0 && commit_lsn <= end_lsn;
    record_lag(end_lsn, commit_lsn);
    timeline_.transfer_rate.record_read(size_bytes, background_rate_bytes, Clock::now());
    if (size_bytes > 0 && timeline_.get_role() != Role::kUnassigned)
      timeline_.last_activity_time = Clock::now();
  }

  void schedule_next_read(size_t chunk_bytes) {
    const TimePoint now = Clock::now();
    const double elapsed_seconds = to_seconds(now - std::exchange(chunk_time_, now));
    if (chunk_bytes >= kBatchBytes) {
      next_read_time_ = now;
    } else if (chunk_bytes < kQuietBytesPerSecond * elapsed_seconds &&
               now > request_time_ + kRequestedDuration) {
      next_read_time_ = now + kQuietReadInterval - now.time_since_epoch() % kQuietReadInterval;
    } else {
      next_read_time_ = now + kBatchDelay;
    }
  }

  /// Waits until the log is expected to have grown by a batch.
  void schedule_next_share_read(uint64_t wal_bytes) {
    const TimePoint now = Clock::now();
    const Duration elapsed = std::min(now - std::exchange(chunk_time_, now), kQuietReadInterval);
    const uint64_t batch_bytes = kBatchBytes * std::min(timeline_.key.shard.count / 2, kMaxShareBatchCount);
    const Duration max_delay = now > request_time_ + kRequestedDuration ? kQuietReadInterval : kBatchDelay;
    const Duration delay = elapsed * batch_bytes / std::max<uint64_t>(wal_bytes, 1);
    next_read_time_ = timeline_.lag_bytes >= kBatchBytes ? now : now + std::min(delay, max_delay);
  }

  /// WAL is deleted only below the manifest's runs, so ingest continues from a current manifest.
  Task<Status> handle_missing_wal(Lsn lsn) {
    if (timeline_.get_role() == Role::kOwner && Clock::now() >= relative_search_time_) {
      const Status status = co_await restore_from_relatives(timeline_.shared_from_this(), lsn);
      relative_search_time_ = Clock::now() + kRelativeSearchInterval;
      if (is_retryable(status)) co_return status;
    }
    if (const Status status = co_await timeline_.refresh_manifest(); !status.ok())
      co_return make_error(StatusCode::kUnavailable, "{}", status);
    if (lsn >= timeline_.layers.get_sealed_lsn()) {
      co_return make_error(
          StatusCode::kDataLoss,
          "neither the keepers nor object storage have the WAL from lsn={}, as when the bucket "
          "was replaced by an older copy. {}",
          lsn, get_lost_wal_advice(lsn, Lsn(timeline_.layers.get_manifest().start_lsn())));
    }
    timeline_.ingester.reset();
    co_return OkStatus();
  }

  void record_lag(Lsn lsn, Lsn commit_lsn) {
    timeline_.lag_bytes = commit_lsn - std::min(commit_lsn, lsn);
    pause_.record_backlog(commit_lsn - std::min(commit_lsn, timeline_.ingested_lsn), Clock::now());
    if (!catch_up_start_ && timeline_.lag_bytes > kMaxCaughtUpLagBytes)
      catch_up_start_.emplace(lsn, Clock::now());
    if (!catch_up_start_ || timeline_.lag_bytes > kBatchBytes) return;
    const auto [start_lsn, start_time] = *std::exchange(catch_up_start_, std::nullopt);
    spdlog::info("{} caught up on {} MiB in {:.2f} s", to_string(timeline_.key),
                 (lsn - std::min(lsn, start_lsn)) / kMiB, to_seconds(Clock::now() - start_time));
  }

  Status stop_ingester(absl::string_view cause) {
    replay_retry_time_ = Clock::now() + kReplayRetryDelay;
    return timeline_.ingest_error = absl::DataLossError(cause);
  }

  Status fill_memtable(size_t input_bytes, absl::FunctionRef<Status(Memtable&)> ingest_input) {
    static auto& ingested_bytes =
        metrics::get_counter("baton_pageserver_ingested_bytes_total", "WAL ingested");
    Memtable& memtable = timeline_.layers.get_active_memtable();
    if (memtable.get_size_bytes() == 0) memtable_start_time_ = Clock::now();
    if (const Status status = ingest_input(memtable); !status.ok())
      return stop_ingester(fmt::format("{}", status));
    memtable.publish();
    timeline_.publish_ingested_lsn();
    ingested_bytes.Increment(static_cast<double>(input_bytes));
    if (should_freeze()) timeline_.freeze_memtable();
    return OkStatus();
  }

  [[nodiscard]] uint64_t get_max_wal_distance(uint32_t shard_count) const {
    const uint64_t memtable_bytes = context_.options.memtable_bytes;
    return std::clamp(kMaxWalDistanceBytes, memtable_bytes, kMaxWalDistanceFactor * memtable_bytes) *
           std::min(shard_count, kMaxShardDistanceFactor);
  }

  [[nodiscard]] bool should_freeze() const {
    if (!timeline_.ingester) return false;
    const Options& options = context_.options;
    const Memtable& memtable = timeline_.layers.get_active_memtable();
    const uint64_t size_bytes = memtable.get_size_bytes();
    const uint64_t wal_bytes = timeline_.ingester->get_record_end_lsn() - memtable.get_start_lsn();
    if (size_bytes >= options.memtable_bytes || wal_bytes >= get_max_wal_distance(timeline_.key.shard.count))
      return true;
    const bool exceeds_share =
        size_bytes * context_.attached_timeline_count > options.total_memtable_bytes / 2;
    if (exceeds_share && Memtable::get_total_bytes() > options.total_memtable_bytes) {
      return timeline_.layers.get_frozen_memtables().empty();
    }
    const int delay_factor = size_bytes < kSmallMemtableBytes ? kSmallMemtableDelayFactor : 1;
    return Clock::now() - memtable_start_time_ >= options.seal_interval * delay_factor;
  }

  /// Runs wherever an unsharded timeline would seal.
  void check_followers() {
    const ShardId shard = timeline_.key.shard;
    if (shard.count == 1 || !timeline_.ingester || timeline_.get_role() != Role::kOwner) return;
    const Lsn lsn = timeline_.ingester->get_record_end_lsn();
    const Lsn start_lsn =
        std::max(follower_check_lsn_, timeline_.layers.get_active_memtable().get_start_lsn());
    if (lsn < start_lsn + get_max_wal_distance(1)) return;
    follower_check_lsn_ = lsn;
    for (const std::string& node_id : timeline_.tenant->shards(static_cast<int>(shard.index)).pageservers()) {
      const catalog::NodePtr node = context_.catalog->find_node(node_id);
      if (node && node_id != context_.node_id)
        spawn(timeline_.executor,
              freeze_if_follower_lags(timeline_.shared_from_this(), node->node().address()));
    }
  }

  void report_progress() {
    if (!timeline_.ingester || !timeline_.ingest_error.ok()) return;
    const Lsn lsn = timeline_.ingester->get_received_lsn();
    // Keepers then retain a slot's recent WAL too, so its consumer continues while object storage is down.
    const Lsn restart_lsn = std::min(timeline_.restart_lsn, timeline_.find_oldest_slot_lsn());
    const bool has_changed =
        lsn.value != progress_.applied_lsn() || restart_lsn.value != progress_.restart_lsn();
    Duration interval = has_changed ? kProgressInterval : kUnchangedProgressInterval;
    const uint32_t shard_count = timeline_.key.shard.count;
    if (lsn.value >= progress_.applied_lsn() + kBatchBytes * std::min(shard_count, kMaxProgressBatchCount))
      interval = kBulkProgressInterval;
    if (Clock::now() - progress_time_ < interval) return;
    progress_time_ = Clock::now();
    timeline_.upload_lag_bytes = lsn - std::min(lsn, timeline_.layers.get_uploaded_lsn());
    progress_.set_timeline(timeline_.key.timeline.value);
    progress_.set_reader_id(context_.node_id);
    progress_.mutable_shard()->set_index(timeline_.key.shard.index);
    progress_.mutable_shard()->set_count(timeline_.key.shard.count);
    progress_.set_applied_lsn(lsn.value);
    progress_.set_restart_lsn(restart_lsn.value);
    progress_.set_uploaded_lsn(timeline_.layers.get_uploaded_lsn().value);
    reader_.report_progress(progress_);
    if (timeline_.is_uploading_for_split()) report_child_progress();
  }

  /// A child of the pending split would start at the end of the uploaded layers. Reporting that as its
  /// position limits the writers to the upload rate, like any page server that is behind.
  void report_child_progress() {
    proto::ReaderProgress progress = progress_;
    progress.mutable_shard()->set_index(timeline_.key.shard.index + timeline_.key.shard.count);
    progress.mutable_shard()->set_count(2 * timeline_.key.shard.count);
    progress.set_applied_lsn(progress.uploaded_lsn());
    reader_.report_progress(progress);
  }

  void detach_if_idle() {
    if (!timeline_.is_idle() || timeline_.gate.has_waiters()) return;
    const Status reason = make_error(StatusCode::kCancelled, "{} was detached", to_string(timeline_.key));
    if (timeline_.get_role() == Role::kUnassigned) return timeline_.stop(Timeline::Phase::kDiscarded, reason);
    if (!is_caught_up_) return;
    timeline_.freeze_memtable();
    if (timeline_.has_pending_work()) return;
    spdlog::info("detached idle {}", to_string(timeline_.key));
    timeline_.stop(Timeline::Phase::kDetached, reason);
  }

  Timeline& timeline_;
  Context& context_;
  catalog::TenantPtr tenant_;
  log_client::LogReader reader_;
  ShareReader share_reader_{timeline_};
  ErrorLog log_;
  IngestPause pause_{context_.swaps, timeline_.key.timeline};
  bool is_failing_ = false;
  bool is_caught_up_ = false;
  std::optional<std::pair<Lsn, TimePoint>> catch_up_start_;
  Lsn follower_check_lsn_;
  TimePoint next_read_time_;
  TimePoint chunk_time_;
  TimePoint request_time_;
  TimePoint relative_search_time_;
  TimePoint replay_retry_time_;
  TimePoint memtable_start_time_ = Clock::now();
  proto::ReaderProgress progress_;
  TimePoint progress_time_;
};

}  // namespace

Task<> run_ingest(TimelinePtr timeline) {
  IngestTask task(*timeline);
  co_await task.run();
}

}  // namespace baton::pageserver
