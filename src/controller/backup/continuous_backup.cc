#include "controller/backup/continuous_backup.h"

#include "common/cluster_time.h"
#include "controller/backup/concurrency.h"

namespace baton::controller {
namespace {

constexpr Duration kStepInterval = 250ms;
constexpr Duration kStreamRequestInterval = 500ms;
constexpr Duration kStreamRequestTimeout = 1s;
constexpr Duration kStreamEndsInterval = 1s;
constexpr Duration kProgressInterval = 5s;
/// Compaction and expiry change a timeline without new WAL.
constexpr Duration kIdleCopyInterval = 6h;
constexpr Duration kMinStallDuration = 5s;
constexpr Duration kMaxRetryDelay = 30s;
constexpr uint64_t kMaxReplayBytes = 512 * kMiB;
/// As many again may be timelines without a copy, so that a new tenant waits for no other.
constexpr size_t kConcurrentTimelineCount = 32;
/// Only every nth collection lists both buckets completely.
constexpr int kCollectionsPerObjectCollection = 12;

}  // namespace

void ContinuousBackup::start() {
  const Executor& executor = cluster_.node.executor;
  spawn(executor,
        repeat_step(shared_from_this(), &ContinuousBackup::update_index, kStepInterval, &index_error_));
  spawn(executor, repeat_step(shared_from_this(), &ContinuousBackup::assign_streams, kStreamRequestInterval,
                              &stream_error_));
  spawn(executor, repeat_step(shared_from_this(), &ContinuousBackup::store_stream_ends, kStreamEndsInterval,
                              &stream_ends_error_));
  spawn(executor, repeat_step(shared_from_this(), &ContinuousBackup::record_progress, kProgressInterval,
                              &progress_error_));
  spawn(executor,
        repeat_step(shared_from_this(), &ContinuousBackup::collect_garbage, copy_interval_, &garbage_error_));
}

Task<> ContinuousBackup::repeat_step(std::shared_ptr<ContinuousBackup> self,
                                     Task<Status> (ContinuousBackup::*step)(), Duration interval,
                                     Status* error) {
  while (!self->is_stopped_) {
    const Status status = co_await (*self.*step)();
    if (std::exchange(*error, status).ok() && !status.ok())
      spdlog::warn("the continuous backup has failed: {}", status);
    co_await sleep_for(status.ok() ? interval : std::max<Duration>(interval, 1s));
  }
}

Task<Status> ContinuousBackup::update_index() {
  if (!run_) {
    CO_ASSIGN_OR_RETURN(
        run_, co_await BackupRun::begin(&cluster_, job_.bucket(), {},
                                        {job_.held_timelines().begin(), job_.held_timelines().end()},
                                        job_.id(), &is_stopped_));
    spawn(cluster_.node.executor, verify_histories(run_));
    catalog_version_.reset();
    for (auto& [timeline, state] : states_) state = {.is_copying = state.is_copying};
    // Until a page server has the job, `backup stop` takes it for an interrupted one.
    if (!is_stopped_) (co_await assign_streams()).IgnoreError();
  }
  const proto::CatalogSnapshot header = cluster_.node.catalog->get_header();
  if (const std::pair version(header.restore_count(), header.tenant_revision());
      version != catalog_version_) {
    CO_RETURN_IF_ERROR(co_await run_->refresh_records());
    catalog_version_ = version;
    commit_time_ = Clock::now();
    std::erase_if(states_, [&](const auto& entry) {
      return !entry.second.is_copying && !run_->get_records().contains(entry.first);
    });
  }
  start_due_copies();
  if (is_stopped_ || Clock::now() < commit_time_) co_return OkStatus();
  commit_time_ = TimePoint::max();
  std::set<uint64_t> copied_timelines;
  for (const auto& [timeline, state] : states_) {
    if (state.copy_time) copied_timelines.insert(timeline);
  }
  const Status status = co_await run_->commit_index(/*may_skip=*/true);
  for (auto& [timeline, state] : states_)
    state.is_committed |= status.ok() && copied_timelines.contains(timeline);
  if (!status.ok()) commit_time_ = Clock::now();
  if (absl::IsAborted(status)) run_.reset();
  co_return status;
}

Task<> ContinuousBackup::verify_histories(std::shared_ptr<BackupRun> run) {
  std::vector<uint64_t> timelines;
  for (const auto& [timeline, record] : run->get_records()) {
    if (!record.has_history_end()) timelines.push_back(timeline);
  }
  co_await run_for_each(timelines.size(), kConcurrentTimelineCount,
                        [&](size_t index) { return run->verify_history(timelines[index]); });
}

bool ContinuousBackup::is_copy_due(const proto::TenantRecord& record, const TimelineState& state) const {
  if (state.is_copying || Clock::now() < state.retry_time) return false;
  const auto copy = run_->get_copies().find(record.timeline());
  if (!state.copy_time || copy == run_->get_copies().end() || !run_->is_verified(record.timeline()))
    return true;
  const Duration age = Clock::now() - *state.copy_time;
  if (record.has_history_end()) {
    if (run_->is_short_of_end(record, copy->second)) return true;
    // An archival can await a node for days.
    const Duration time_since_end =
        std::chrono::microseconds(get_cluster_time_us() - record.history_end().time_us());
    return age >=
           (copy->second.is_final() ? kIdleCopyInterval : std::min(time_since_end / 4, copy_interval_));
  }
  const uint64_t new_bytes = state.streamed.lsn() - std::min(state.streamed.lsn(), copy->second.end_lsn());
  // A stream stalls if the cluster has deleted the WAL at its position, and only a copy moves that.
  const bool is_stalled = std::chrono::microseconds(get_cluster_time_us() - state.streamed.time_us()) >=
                          std::max(copy_interval_, kMinStallDuration);
  return new_bytes >= kMaxReplayBytes ||
         age >= (new_bytes > 0 || is_stalled ? copy_interval_ : kIdleCopyInterval);
}

void ContinuousBackup::start_due_copies() {
  size_t running_count = 0;
  // The oldest attempt goes first.
  std::multimap<TimePoint, uint64_t> due_timelines;
  for (const auto& [timeline, record] : run_->get_records()) {
    const TimelineState& state = states_[timeline];
    running_count += state.is_copying ? 1 : 0;
    if (is_copy_due(record, state)) due_timelines.emplace(state.retry_time, timeline);
  }
  for (const auto& [retry_time, timeline] : due_timelines) {
    if (running_count >= kConcurrentTimelineCount * (run_->get_copies().contains(timeline) ? 1 : 2)) continue;
    ++running_count;
    states_[timeline].is_copying = true;
    spawn(cluster_.node.executor, copy_timeline(shared_from_this(), run_, timeline));
  }
}

Task<> ContinuousBackup::copy_timeline(std::shared_ptr<ContinuousBackup> self, std::shared_ptr<BackupRun> run,
                                       uint64_t timeline) {
  const StatusOr<bool> is_complete = co_await run->copy_timeline(timeline);
  TimelineState& state = self->states_[timeline];
  state.is_copying = false;
  state.error = is_complete.status();
  state.retry_delay = is_complete.ok() ? 0s : std::min(2 * state.retry_delay + kStepInterval, kMaxRetryDelay);
  state.retry_time = Clock::now() + state.retry_delay;
  if (!is_complete.value_or(false) || run != self->run_) co_return;
  state.copy_time = Clock::now();
  // A versioned bucket keeps every index, so the copies that only replace streamed WAL share a write.
  const bool is_streamed = state.is_committed && run->get_committed_copies().contains(timeline) &&
                           self->cluster_.node.catalog->find_tenant(TimelineId(timeline));
  self->commit_time_ =
      std::min(self->commit_time_, Clock::now() + (is_streamed ? self->copy_interval_ / 30 : 0s));
}

proto::StreamPosition ContinuousBackup::get_position(uint64_t timeline) const {
  proto::StreamPosition position;
  if (!run_ || !run_->get_committed_copies().contains(timeline)) return position;
  const proto::TimelineCopy& copy = run_->get_committed_copies().at(timeline);
  if (states_.contains(timeline)) position = states_.at(timeline).streamed;
  position.set_timeline(timeline);
  position.set_lsn(std::max(position.lsn(), copy.end_lsn()));
  position.set_time_us(std::max(position.time_us(), copy.time_us()));
  return position;
}

proto::StreamPosition ContinuousBackup::get_verifiable_position(uint64_t timeline) const {
  proto::StreamPosition position = get_position(timeline);
  if (position.lsn() == 0 || !states_.contains(timeline)) return position;
  const proto::StreamPosition& recorded = states_.at(timeline).recorded;
  const proto::TimelineCopy& copy = run_->get_committed_copies().at(timeline);
  if (const uint64_t lsn = std::max(recorded.lsn(), copy.end_lsn()); lsn < position.lsn()) {
    position.set_lsn(lsn);
    position.set_time_us(std::max(recorded.time_us(), copy.time_us()));
  }
  return position;
}

Task<Status> ContinuousBackup::assign_streams() {
  const std::shared_ptr<BackupRun> run = run_;
  if (!run) co_return OkStatus();
  std::map<std::string, proto::SetBackupStreamsRequest> requests;
  for (const catalog::NodePtr& node : cluster_.node.catalog->list_nodes(kPageServer)) {
    if (cluster_.is_live(node->node().id())) *requests[node->node().id()].mutable_job() = job_;
  }
  for (const catalog::TenantPtr& tenant : cluster_.node.catalog->list_tenants()) {
    const proto::StreamPosition position = get_position(tenant->timeline());
    if (position.lsn() == 0 || requests.empty()) continue;
    if (!run->is_verified(tenant->timeline())) {
      for (auto& [node_id, request] : requests) request.add_unverified_timelines(tenant->timeline());
      continue;
    }
    const auto& node_ids = tenant->shards(0).pageservers();
    const auto node_id =
        std::ranges::find_if(node_ids, [&](const auto& id) { return requests.contains(id); });
    *(node_id != node_ids.end() ? requests[*node_id] : requests.begin()->second).add_positions() = position;
  }
  std::vector<Task<StatusOr<proto::StreamPositions>>> calls;
  calls.reserve(requests.size());
  for (auto& [node_id, request] : requests)
    calls.push_back(
        cluster_.call_node<proto::StreamPositions>(node_id, std::move(request), kStreamRequestTimeout));
  Status status;
  for (const StatusOr<proto::StreamPositions>& reply : co_await await_all(std::move(calls))) {
    status.Update(reply.status());
    if (!reply.ok() || run != run_) continue;
    for (const proto::StreamPosition& position : reply->positions())
      states_[position.timeline()].streamed = position;
  }
  co_return status;
}

Task<Status> ContinuousBackup::store_stream_ends() {
  const std::shared_ptr<BackupRun> run = run_;
  if (!run) co_return OkStatus();
  backup::StreamEnds ends;
  std::vector<proto::StreamPosition> positions;
  // The copies that this run has not replaced still depend on the streams of an earlier run.
  std::vector<uint64_t> inherited_timelines;
  bool has_advanced = false;
  for (const auto& [timeline, copy] : run->get_committed_copies()) {
    if (!states_.contains(timeline) || !states_.at(timeline).copy_time)
      inherited_timelines.push_back(timeline);
    const Lsn lsn(positions.emplace_back(get_position(timeline)).lsn());
    if (lsn <= Lsn(copy.end_lsn())) continue;
    ends[timeline] = lsn;
    has_advanced |= !stored_stream_ends_.contains(timeline) || stored_stream_ends_.at(timeline) < lsn;
  }
  if (has_advanced) {
    CO_RETURN_IF_ERROR(co_await call_bucket([&] {
      return backup::write_stream_ends(backup::open_bucket(job_.bucket()), ends, inherited_timelines);
    }));
    stored_stream_ends_ = std::move(ends);
  }
  for (const proto::StreamPosition& position : positions) {
    if (run == run_ && states_.contains(position.timeline()))
      states_.at(position.timeline()).recorded = position;
  }
  co_return OkStatus();
}

Task<Status> ContinuousBackup::record_progress() {
  const std::shared_ptr<BackupRun> run = run_;
  if (!run) co_return OkStatus();
  uint64_t lsn_sum = 0;
  backup::StreamEnds ends;
  for (const auto& [timeline, copy] : run->get_committed_copies()) {
    ends[timeline] = Lsn(get_position(timeline).lsn());
    lsn_sum += ends.at(timeline).value;
  }
  if (lsn_sum == recorded_lsn_sum_) co_return OkStatus();
  CO_RETURN_IF_ERROR(co_await run->record_progress(std::move(ends)));
  recorded_lsn_sum_ = lsn_sum;
  co_return OkStatus();
}

Task<Status> ContinuousBackup::collect_garbage() {
  const std::shared_ptr<BackupRun> run = run_;
  if (!run) co_return OkStatus();
  const Status status =
      co_await run->collect_garbage(collection_count_++ % kCollectionsPerObjectCollection == 0);
  // The run has lost its index. Only update_index may replace it, and idle tenants give it no reason to.
  if (absl::IsAborted(status)) commit_time_ = Clock::now();
  co_return status;
}

proto::BackupReport ContinuousBackup::make_report() const {
  proto::BackupReport report;
  report.set_job_id(job_.id());
  report.set_bucket_name(backup::format_bucket_name(job_.bucket()));
  report.set_error(std::string((index_error_.ok() ? garbage_error_ : index_error_).message()));
  report.set_is_starting(!run_ || std::ranges::any_of(run_->get_records(), [&](const auto& entry) {
    return !states_.contains(entry.first) || !states_.at(entry.first).is_committed;
  }));
  // The cached catalog also has the tenants that a failing run has never read.
  backup::Records records = run_ ? run_->get_records() : backup::Records();
  for (const catalog::TenantPtr& tenant : cluster_.node.catalog->list_tenants()) {
    if (tenant->state() == proto::TenantRecord::ACTIVE) records.emplace(tenant->timeline(), *tenant);
  }
  // A moved tenant can expire before its command has seen the final copy.
  for (const uint64_t timeline : job_.held_timelines()) {
    if (run_ && run_->get_committed_records().contains(timeline))
      records.emplace(timeline, run_->get_committed_records().at(timeline));
  }
  backup::Copies copies = run_ ? run_->get_committed_copies() : backup::Copies();
  for (const auto& [timeline, record] : records) {
    const proto::StreamPosition position = get_verifiable_position(timeline);
    proto::TimelineCopy& copy = copies[timeline];
    copy.set_end_lsn(position.lsn());
    copy.set_time_us(position.time_us());
    const Status error = states_.contains(timeline) ? states_.at(timeline).error : OkStatus();
    *report.add_entries() =
        run_ ? run_->describe_timeline(record, copy, error) : backup::describe_copy(record, copy, error);
  }
  if (run_) report.set_copied_bytes(run_->get_copied_bytes());
  return report;
}

void ContinuousBackup::collect_metrics(metrics::Snapshot& snapshot) const {
  const int64_t now_us = get_cluster_time_us();
  for (const catalog::TenantPtr& tenant : cluster_.node.catalog->list_tenants()) {
    if (tenant->state() != proto::TenantRecord::ACTIVE) continue;
    int64_t time_us = get_position(tenant->timeline()).time_us();
    if (time_us == 0)
      time_us = std::max(now_us - (Clock::now() - start_time_) / 1us, tenant->created_at_us());
    snapshot.add_gauge("baton_controller_backup_lag_seconds",
                       "Age of the oldest commit that the second bucket may lack",
                       {{"tenant", tenant->name()}}, to_seconds(std::chrono::microseconds(now_us - time_us)));
  }
}

}  // namespace baton::controller
