#include "pageserver/backup/wal_streams.h"

#include "common/cluster_time.h"

namespace baton::pageserver {
namespace {

constexpr Duration kInterval = 1s;
/// From the start of an interval, when the streams read, to the upload of their batch.
constexpr Duration kBatchDelay = 500ms;
/// Between two batches that only record that their timelines are still current.
constexpr Duration kEmptyBatchInterval = 4s;
/// Ends the streams of a node that has missed the end of the backup.
constexpr Duration kRequestTimeout = 24h;
constexpr Duration kCommitTimeout = 1s;
/// The watcher pings twice a second.
constexpr Duration kMaxStateAge = 1s;
constexpr Duration kBusyDuration = 5min;
constexpr size_t kMaxChunkBytes = kMiB;
constexpr size_t kWalObjectBytes = 8 * kMiB;
constexpr size_t kMaxReadBytes = 8 * kWalObjectBytes;

Task<> sleep_until_phase(Duration phase) {
  return sleep_for(kInterval - (Clock::now().time_since_epoch() - phase) % kInterval);
}

}  // namespace

WalStreams::WalStreams(node::Node& node, const Executor& executor)
    : node_(node),
      executor_(executor),
      client_(executor, node.secret.get_cluster_credential()),
      watcher_(executor, node.secret.get_cluster_credential(), [](TimelineId) {}),
      batch_finished_(executor) {
  spawn(executor, upload_batches());
}

Task<StatusOr<proto::StreamPositions>> WalStreams::set_streams(proto::SetBackupStreamsRequest request) {
  // A position is valid only for the bucket, and the index, of one job.
  if (request.job().id() != job_.id()) stop_streams_except({});
  if (request.has_job()) job_ = request.job();
  request_time_ = Clock::now();
  std::set<uint64_t> timelines(request.unverified_timelines().begin(), request.unverified_timelines().end());
  proto::StreamPositions reply;
  for (const proto::StreamPosition& position : request.positions()) {
    timelines.insert(position.timeline());
    std::shared_ptr<Stream>& stream = streams_[position.timeline()];
    if (!stream || stream->position.lsn() < position.lsn()) {
      const TimePoint is_busy_until = stream ? stream->is_busy_until : TimePoint::min();
      if (stream) stream->is_stopped = true;
      stream = std::make_shared<Stream>(Stream{.position = position, .is_busy_until = is_busy_until});
      spawn(executor_, run_stream(stream));
    }
    *reply.add_positions() = stream->position;
  }
  stop_streams_except(timelines);
  co_return reply;
}

Task<StatusOr<proto::StreamedJob>> WalStreams::get_job() {
  proto::StreamedJob reply;
  reply.set_job_id(job_.id());
  co_return reply;
}

void WalStreams::stop_streams_except(const std::set<uint64_t>& timelines) {
  std::erase_if(streams_, [&](const auto& entry) {
    if (timelines.contains(entry.first)) return false;
    watcher_.unwatch(TimelineId(entry.first));
    return entry.second->is_stopped = true;
  });
}

Task<> WalStreams::run_stream(std::shared_ptr<Stream> stream) {
  const TimelineId timeline(stream->position.timeline());
  log_client::LogReader reader(&client_, log_client::WalArchive(node_.object_store, timeline),
                               pool_.get_executor(), timeline, {}, node_.record.node().zone());
  for (bool has_failed = false; !stream->is_stopped; co_await sleep_until_phase(0s)) {
    const Status status = co_await copy_committed_wal(stream.get(), &reader);
    if (!std::exchange(has_failed, !status.ok()) && has_failed && !stream->is_stopped)
      spdlog::warn("cannot copy the WAL of timeline {} to the second bucket: {}", timeline, status);
  }
}

Task<StatusOr<proto::StreamPosition>> WalStreams::find_commit_position(catalog::TenantPtr tenant) {
  const TimelineId timeline(tenant->timeline());
  watcher_.watch(timeline, tenant->keepers());
  const consensus::QuorumView& view = *watcher_.find_view(timeline);
  const auto is_idle = [](const proto::LogState& state) {
    return (state.writer().phase() == proto::Writer::SUSPENDED ||
            state.writer().phase() == proto::Writer::NONE) &&
           state.writer().term() == state.term() && state.commit_lsn() == state.flush_lsn();
  };
  proto::StreamPosition position;
  position.set_time_us(get_cluster_time_us());
  // A suspended tenant costs no request. In a partition, the watcher keeps outdated states for some seconds.
  const TimePoint now = Clock::now();
  const auto is_recently_idle = [&](const proto::LogState& state) {
    return is_idle(state) && now - watcher_.get_confirmation_time(state.keeper_id()) <= kMaxStateAge;
  };
  if (view.has_quorum(is_recently_idle)) {
    Duration age{};
    for (const auto& [keeper_id, state] : view.get_states()) {
      position.set_lsn(std::max(position.lsn(), state.commit_lsn()));
      if (is_recently_idle(state))
        age = std::max<Duration>(age, now - watcher_.get_confirmation_time(keeper_id));
    }
    position.set_time_us(position.time_us() - std::chrono::ceil<std::chrono::microseconds>(age).count());
    co_return position;
  }
  CO_ASSIGN_OR_RETURN(const Lsn lsn, co_await log_client::find_current_commit_lsn(
                                         &client_, timeline, view.get_configuration(), kCommitTimeout));
  position.set_lsn(lsn.value);
  co_return position;
}

Task<Status> WalStreams::copy_committed_wal(Stream* stream, log_client::LogReader* reader) {
  static auto& streamed_bytes = metrics::get_counter("baton_pageserver_backup_wal_bytes_total",
                                                     "WAL bytes streamed to the second bucket");
  const TimelineId timeline(stream->position.timeline());
  const catalog::TenantPtr tenant = node_.catalog->find_tenant(timeline);
  // Readers keep the highest time of a stream, so it must never come from a clock that was not compared.
  if (!tenant || !find_cluster_clock_offset()) co_return OkStatus();
  CO_ASSIGN_OR_RETURN(const proto::StreamPosition committed, co_await find_commit_position(tenant));
  const Lsn commit_lsn(committed.lsn());
  const int64_t time_us = committed.time_us();
  reader->set_configuration(tenant->keepers());
  while (Lsn(stream->position.lsn()) < commit_lsn) {
    const Lsn lsn(stream->position.lsn());
    std::string wal;
    log_client::WalArchive::EndTerm end_term{};
    while (lsn + wal.size() < commit_lsn && wal.size() < kMaxReadBytes) {
      CO_ASSIGN_OR_RETURN(const auto chunk, co_await reader->read(lsn + wal.size(), 200ms));
      if (stream->is_stopped) co_return OkStatus();
      wal += chunk.wal;
      if (!chunk.wal.empty()) end_term = {chunk.end_term, chunk.end_nonce};
    }
    proto::StreamPosition end = stream->position;
    end.set_lsn(lsn.value + wal.size());
    if (Lsn(end.lsn()) >= commit_lsn) end.set_time_us(time_us);
    if (wal.size() > kMaxChunkBytes) stream->is_busy_until = Clock::now() + kBusyDuration;
    CO_RETURN_IF_ERROR(co_await (Clock::now() < stream->is_busy_until ? upload_wal_objects(timeline, lsn, wal)
                                                                      : add_to_batch(end, wal, end_term)));
    stream->position = end;
    stream->end_term = end_term;
    streamed_bytes.Increment(static_cast<double>(wal.size()));
  }
  stream->position.set_time_us(time_us);
  co_return OkStatus();
}

Task<Status> WalStreams::upload_wal_objects(TimelineId timeline, Lsn lsn, std::string_view wal) {
  const log_client::WalArchive archive(backup::open_bucket(job_.bucket()).objects, timeline);
  std::vector<Task<Status>> uploads;
  for (size_t offset = 0; offset < wal.size(); offset += kWalObjectBytes) {
    uploads.push_back(run_blocking(pool_.get_executor(), [&, offset] {
      return archive.upload(lsn + offset, wal.substr(offset, kWalObjectBytes));
    }));
  }
  for (const Status& status : co_await await_all(std::move(uploads))) CO_RETURN_IF_ERROR(status);
  co_return OkStatus();
}

Task<Status> WalStreams::add_to_batch(proto::StreamPosition end, std::string_view wal,
                                      log_client::WalArchive::EndTerm end_term) {
  const std::shared_ptr<Batch> batch = open_batch_;
  batch->content.add_chunk(end, wal, end_term);
  while (!batch->result) co_await batch_finished_.wait();
  co_return *batch->result;
}

Task<> WalStreams::upload_batches() {
  // A batch must not wait for the WAL objects of busy timelines.
  asio::thread_pool batch_pool(1);
  for (TimePoint upload_time;; co_await sleep_until_phase(kBatchDelay)) {
    if (Clock::now() > request_time_ + kRequestTimeout) stop_streams_except({});
    if (open_batch_->content.get_wal_bytes() == 0 &&
        (streams_.empty() || Clock::now() < upload_time + kEmptyBatchInterval))
      continue;
    upload_time = Clock::now();
    const std::shared_ptr<Batch> batch = std::exchange(open_batch_, std::make_shared<Batch>());
    for (const auto& [timeline, stream] : streams_)
      batch->content.add_chunk(stream->position, {}, stream->end_term);
    const backup::Bucket bucket = backup::open_bucket(job_.bucket());
    batch->result =
        co_await run_blocking(batch_pool.get_executor(), [&] { return batch->content.upload(bucket); });
    batch_finished_.notify_all();
  }
}

}  // namespace baton::pageserver
