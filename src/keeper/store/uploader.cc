#include "keeper/store/uploader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "consensus/quorum.h"
#include "log_client/wal_archive.h"

namespace baton::keeper {
namespace {

constexpr size_t kMaxConcurrentUploadsPerLog = 4;
/// Per rank: how long a keeper waits for the progress of others after an upload became due.
constexpr Duration kTakeoverDelay = 2s;
constexpr Duration kRequestedTakeoverDelay = 200ms;
constexpr Duration kFullJournalUploadAge = 1s;
constexpr Duration kRetryDelay = 500ms;
/// After a failure, uploads have this size until one succeeds, because every retry sends the content again.
constexpr uint64_t kProbeBytes = 64 * kKiB;
constexpr Duration kWaiterTimeout = 60s;
constexpr Duration kWarningInterval = 10s;
constexpr Duration kBufferRetention = 1s;
constexpr size_t kMaxWaiterCount = 1024;
constexpr uint64_t kSmallUploadBytes = kMiB;
constexpr uint32_t kMaxAgeDoublingCount = 4;

}  // namespace

Uploader::Uploader(const Options& options, Environment& environment, LogStore& store, WalReader& reader,
                   const BackgroundRate& background_rate, std::function<void(Log&)> handle_progress)
    : options_(options),
      environment_(environment),
      store_(store),
      reader_(reader),
      background_rate_(background_rate),
      handle_progress_(std::move(handle_progress)) {}

void Uploader::add_log(Log& log) {
  if (log.readable_lsn <= log.uploaded_lsn) return;
  Backlog& backlog = get_backlog(log);
  // By the next tick, a fast writer can have evicted this WAL from the cache.
  if (log.has_taken_over_uploads && log.readable_lsn >= backlog.next_lsn + get_upload_bytes(log) &&
      running_count_ < kMaxConcurrentUploads && is_upload_due(backlog, environment_.get_time())) {
    start_upload(backlog);
  }
}

void Uploader::advance_uploaded_lsn(Log& log, Lsn lsn) {
  if (lsn <= log.uploaded_lsn) return;
  const bool is_small = lsn - log.uploaded_lsn < std::min(kSmallUploadBytes, get_upload_bytes(log));
  log.small_upload_count = is_small ? std::min(log.small_upload_count + 1, kMaxAgeDoublingCount + 1) : 0;
  log.uploaded_lsn = lsn;
  if (const auto position = backlogs_.find(log.timeline); position != backlogs_.end()) {
    Backlog& backlog = position->second;
    backlog.next_lsn = std::max(backlog.next_lsn, lsn);
    backlog.progress_time = environment_.get_time();
    answer_waiters(backlog);
  }
  handle_progress_(log);
}

void Uploader::handle_upload_progress(Log& log, const proto::UploadProgress& progress) {
  if (get_rank(log, progress.keeper_id()) < get_rank(log, options_.keeper_id))
    log.has_taken_over_uploads = false;
  advance_uploaded_lsn(log, Lsn(progress.uploaded_lsn()));
}

void Uploader::upload_until(Log& log, Lsn lsn, std::function<void(const Status&)> handler) {
  if (log.is_diverged())
    return handler(make_error(StatusCode::kDataLoss, "timeline {} has diverged", log.timeline));
  if (lsn <= log.uploaded_lsn) return handler(OkStatus());
  Backlog& backlog = get_backlog(log);
  if (backlog.waiters.size() >= kMaxWaiterCount) {
    return handler(make_error(StatusCode::kUnavailable, "{} requests already wait for uploads of timeline {}",
                              backlog.waiters.size(), log.timeline));
  }
  backlog.waiters.push_back({lsn, environment_.get_time() + kWaiterTimeout, std::move(handler)});
  start_due_uploads();
}

void Uploader::run_when_stopped(const Log& log, std::function<void()> action) {
  const auto position = backlogs_.find(log.timeline);
  if (position == backlogs_.end() || position->second.running_count == 0) return action();
  position->second.stop_actions.push_back(std::move(action));
}

Status Uploader::get_upload_error(TimelineId timeline) const {
  const auto entry = backlogs_.find(timeline);
  if (entry == backlogs_.end() || entry->second.progress_time > entry->second.retry_time) return OkStatus();
  return entry->second.last_error;
}

void Uploader::tick() {
  if (!unused_buffers_.empty() && environment_.get_time() >= buffer_expiry_time_) unused_buffers_.pop_back();
  const TimePoint now = environment_.get_time();
  const double elapsed_seconds =
      to_seconds(std::max<Duration>(now - std::exchange(tick_time_, now), kTickInterval));
  for (auto& [timeline, backlog] : backlogs_) {
    const Lsn lsn = backlog.log->readable_lsn;
    const uint64_t growth_bytes = lsn - std::min(lsn, std::exchange(backlog.sampled_lsn, lsn));
    backlog.write_rate_bytes =
        (3 * backlog.write_rate_bytes + static_cast<uint64_t>(growth_bytes / elapsed_seconds)) / 4;
    answer_waiters(backlog);
  }
  std::erase_if(backlogs_, [](const auto& entry) {
    const Backlog& backlog = entry.second;
    return backlog.running_count == 0 && backlog.waiters.empty() &&
           backlog.log->readable_lsn <= backlog.log->uploaded_lsn;
  });
  start_due_uploads();
}

Uploader::Backlog& Uploader::get_backlog(Log& log) {
  const auto [position, is_new] = backlogs_.try_emplace(log.timeline);
  if (is_new) {
    const TimePoint now = environment_.get_time();
    position->second = {.log = &log,
                        .next_lsn = log.uploaded_lsn,
                        .progress_time = now,
                        .start_time = now,
                        .sampled_lsn = log.readable_lsn};
  }
  return position->second;
}

size_t Uploader::get_rank(const Log& log, const std::string& keeper_id) const {
  const auto& members = log.acceptor.get_configuration().members();
  const size_t member_count = members.size();
  const size_t index = std::ranges::find(members, keeper_id, &proto::NodeAddress::id) - members.begin();
  // The random timeline spreads the first rank over the keepers.
  return index == member_count ? index : (index + log.timeline.value % member_count) % member_count;
}

uint64_t Uploader::get_upload_bytes(const Log& log) const {
  return std::clamp<uint64_t>(options_.resolve_log_quota_bytes(log.quota_bytes) / 8, 1,
                              options_.upload_bytes);
}

bool Uploader::has_unfillable_gap(const Log& log) const {
  return store_.get_journal().get_segments().is_full() &&
         log.index.find_gap({log.uploaded_lsn, log.readable_lsn});
}

bool Uploader::is_upload_due(const Backlog& backlog, TimePoint now) const {
  const Log& log = *backlog.log;
  if (log.readable_lsn <= backlog.next_lsn || now < backlog.retry_time || log.is_diverged()) return false;
  if (backlog.running_count >= (backlog.last_error.ok() ? kMaxConcurrentUploadsPerLog : 1)) return false;
  const int64_t rank =
      log.has_taken_over_uploads || has_unfillable_gap(log) ? 0 : get_rank(log, options_.keeper_id);
  for (const Waiter& waiter : backlog.waiters) {
    const TimePoint request_time = std::max(waiter.deadline - kWaiterTimeout, backlog.progress_time);
    if (waiter.lsn > backlog.next_lsn && now >= request_time + rank * kRequestedTakeoverDelay) return true;
  }
  if (now < backlog.pacing_end_time || environment_.is_log_cold(log.timeline)) return false;
  // A keeper that stands by allows for the upload that the first one has in flight.
  const bool is_large = log.readable_lsn - backlog.next_lsn >= get_upload_bytes(log) * (rank == 0 ? 1 : 2);
  const TimePoint since = rank == 0 ? backlog.start_time : backlog.progress_time;
  return now >= since + (is_large ? Duration::zero() : get_upload_age(backlog)) + rank * kTakeoverDelay;
}

void Uploader::start_due_uploads() {
  const TimePoint now = environment_.get_time();
  auto position = backlogs_.upper_bound(last_started_timeline_);
  for (size_t idle_count = 0; idle_count < backlogs_.size() && running_count_ < kMaxConcurrentUploads;
       ++position) {
    if (position == backlogs_.end()) position = backlogs_.begin();
    const bool is_started = is_upload_due(position->second, now) && start_upload(position->second);
    idle_count = is_started ? 0 : idle_count + 1;
  }
}

bool Uploader::start_upload(Backlog& backlog) {
  Log& log = *backlog.log;
  backlog.next_lsn = std::max(backlog.next_lsn, log.uploaded_lsn);
  const uint64_t max_bytes =
      backlog.last_error.ok() ? get_upload_bytes(log) : std::min(get_upload_bytes(log), kProbeBytes);
  const LsnRange range{backlog.next_lsn,
                       WalReader::find_read_end(log, {backlog.next_lsn, log.readable_lsn}, max_bytes)};
  // This keeper skipped that WAL; a peer uploads it, or this one does once it has copied it.
  if (range.end_lsn == range.start_lsn) return false;
  // Uploading each piece as it is copied would keep a peer that has all the WAL from taking over.
  const bool ends_at_gap =
      range.end_lsn < log.readable_lsn && WalReader::find_read_end(log, {range.end_lsn, log.readable_lsn},
                                                                   get_upload_bytes(log)) == range.end_lsn;
  const Duration last_rank_delay = log.acceptor.get_configuration().members_size() * kTakeoverDelay;
  if (ends_at_gap && environment_.get_time() < backlog.progress_time + last_rank_delay &&
      !has_unfillable_gap(log))
    return false;
  const uint64_t rate_bytes = get_upload_rate(backlog);
  if (rate_bytes != 0)
    backlog.pacing_end_time =
        environment_.get_time() + Duration(1s) * static_cast<int64_t>(range.end_lsn - range.start_lsn) /
                                      static_cast<int64_t>(rate_bytes);
  log.has_taken_over_uploads = true;
  last_started_timeline_ = log.timeline;
  backlog.next_lsn = range.end_lsn;
  backlog.start_time = environment_.get_time();
  ++backlog.running_count;
  ++running_count_;
  reader_.read(
      log, range,
      [this, &backlog, range, rate_bytes](StatusOr<std::string> wal) {
        if (wal.ok() && backlog.log->is_removed())
          wal = make_error(StatusCode::kCancelled, "the log was removed");
        if (!wal.ok()) return finish_upload(backlog, range, wal.status());
        upload_buffer(backlog, range, *std::move(wal), rate_bytes);
      },
      take_buffer());
  return true;
}

uint64_t Uploader::get_upload_rate(const Backlog& backlog) const {
  if (!backlog.waiters.empty()) return 0;
  // At the speed of the link, an upload fills the queues that appends and acknowledgements pass through.
  const size_t sharing_count = running_count_ - backlog.running_count + 1;
  return backlog.write_rate_bytes * 5 / 4 + background_rate_.get_rate_bytes() / sharing_count;
}

Duration Uploader::get_upload_age(const Backlog& backlog) const {
  // The padding of a few commits can fill a journal, and only an upload releases their segments.
  if (store_.get_journal().get_available_bytes() == 0)
    return std::min(options_.upload_age, kFullJournalUploadAge);
  const Log& log = *backlog.log;
  const bool is_trickling = log.small_upload_count > 1 &&
                            log.readable_lsn - backlog.next_lsn < kSmallUploadBytes &&
                            !log.acceptor.is_idle() && backlog.last_error.ok();
  return is_trickling ? options_.upload_age * (1 << (log.small_upload_count - 1)) : options_.upload_age;
}

void Uploader::upload_buffer(Backlog& backlog, LsnRange range, std::string buffer, uint64_t rate_bytes) {
  auto content = std::make_shared<std::string>(std::move(buffer));
  const proto::TermStart& entry =
      consensus::find_end_term(backlog.log->durable_metadata.history(), range.end_lsn);
  const log_client::WalArchive::EndTerm end_term{Term(entry.term()), entry.nonce()};
  environment_.run_in_background(
      WorkKind::kUpload,
      [&environment = environment_, timeline = backlog.log->timeline, range, content, rate_bytes, end_term,
       is_requested = !backlog.waiters.empty()]() -> Status {
        // All keepers discard what one of them has uploaded.
        RETURN_IF_ERROR(environment.check_bucket(timeline, is_requested));
        return log_client::WalArchive(environment.get_object_store(), timeline)
            .upload_in_place(range.start_lsn, *content, rate_bytes, end_term);
      },
      [this, &backlog, range, content](const Status& status) {
        unused_buffers_.push_back(std::move(*content));
        buffer_expiry_time_ = environment_.get_time() + kBufferRetention;
        finish_upload(backlog, range, status);
      });
}

std::string Uploader::take_buffer() {
  std::string buffer;
  if (!unused_buffers_.empty()) {
    buffer = std::move(unused_buffers_.back());
    unused_buffers_.pop_back();
  }
  buffer.resize(log_client::WalArchive::kHeaderBytes);
  return buffer;
}

void Uploader::finish_upload(Backlog& backlog, LsnRange range, const Status& status) {
  Log& log = *backlog.log;
  const TimePoint now = environment_.get_time();
  --backlog.running_count;
  --running_count_;
  const bool had_error = !std::exchange(backlog.last_error, status).ok();
  if (status.ok()) {
    statistics_.uploaded_bytes += range.end_lsn - range.start_lsn;
    Lsn& end_lsn = backlog.finished_ranges[range.start_lsn];
    end_lsn = std::max(end_lsn, range.end_lsn);
    // The WAL after a probe has been due since the failure.
    if (had_error) backlog.start_time = std::min(backlog.start_time, now - options_.upload_age);
  } else {
    ++statistics_.failure_count;
    backlog.next_lsn = std::max(log.uploaded_lsn, std::min(backlog.next_lsn, range.start_lsn));
    backlog.retry_time = now + kRetryDelay;
    backlog.start_time = std::min(backlog.start_time, now - options_.upload_age);
    if (now >= next_warning_time_ && !log.is_removed()) {
      next_warning_time_ = now + kWarningInterval;
      spdlog::warn("cannot upload WAL of timeline {} from {}: {}", log.timeline, range.start_lsn, status);
    }
  }

  Lsn uploaded_lsn = log.uploaded_lsn;
  while (!backlog.finished_ranges.empty() && backlog.finished_ranges.begin()->first <= uploaded_lsn) {
    uploaded_lsn = std::max(uploaded_lsn, backlog.finished_ranges.begin()->second);
    backlog.finished_ranges.erase(backlog.finished_ranges.begin());
  }
  advance_uploaded_lsn(log, uploaded_lsn);
  if (status.ok() && !log.is_removed()) {
    proto::UploadProgress progress;
    progress.set_timeline(log.timeline.value);
    progress.set_keeper_id(options_.keeper_id);
    progress.set_uploaded_lsn(uploaded_lsn.value);
    for (const proto::NodeAddress& keeper : consensus::list_keepers(log.acceptor.get_configuration())) {
      if (keeper.id() != options_.keeper_id) environment_.send_upload_progress(keeper, progress);
    }
  }
  if (backlog.running_count == 0) {
    for (const auto& action : std::exchange(backlog.stop_actions, {})) action();
  }
  start_due_uploads();
}

void Uploader::answer_waiters(Backlog& backlog) {
  if (backlog.waiters.empty()) return;
  const Log& log = *backlog.log;
  for (Waiter& waiter : std::exchange(backlog.waiters, {})) {
    if (waiter.lsn <= log.uploaded_lsn) {
      waiter.handler(OkStatus());
    } else if (environment_.get_time() >= waiter.deadline || log.is_removed()) {
      waiter.handler(
          make_error(StatusCode::kUnavailable,
                     "cannot upload timeline {} up to {}: commit_lsn={} uploaded_lsn={} last_error={}",
                     log.timeline, waiter.lsn, log.readable_lsn, log.uploaded_lsn, backlog.last_error));
    } else {
      backlog.waiters.push_back(std::move(waiter));
    }
  }
}

}  // namespace baton::keeper
