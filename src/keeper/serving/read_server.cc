#include "keeper/serving/read_server.h"

#include <algorithm>

#include "consensus/fork_detection.h"
#include "log_client/wal_archive.h"

namespace baton::keeper {
namespace {

constexpr uint64_t kMaxReadBytes = 16 * kMiB;
constexpr Duration kMaxWait = 60s;
constexpr size_t kMaxWaitingReadsPerLog = 4096;
constexpr size_t kMaxBackgroundReadCount = 1024;
constexpr size_t kMaxCachedObjectCount = 4;
constexpr Duration kObjectCacheDuration = 5s;

uint64_t limit_read_size(uint64_t max_bytes) {
  return max_bytes == 0 ? kMaxReadBytes : std::min(max_bytes, kMaxReadBytes);
}

/// A waiting read gets an empty reply in that case, and Keeper records the fork when the reader asks again.
bool is_from_other_fork(const Log& log, const proto::ReadWalRequest& request) {
  return consensus::find_reader_fork(log.durable_metadata.history(), log.readable_lsn,
                                     Term(request.previous_term()), Lsn(request.start_lsn()))
      .has_value();
}

/// Returns whether the log has WAL that continues what the reader already has.
bool can_serve(const Log& log, const proto::ReadWalRequest& request) {
  if (log.is_awaiting_first_poll || Lsn(request.start_lsn()) >= log.get_served_lsn()) return false;
  if (request.previous_term() == 0) return true;
  const Term term = consensus::find_writer_term(log.durable_metadata.history(), Lsn(request.start_lsn() - 1));
  return term == Term() || term == Term(request.previous_term());
}

Status make_not_local_error(const Log& log, Lsn lsn) {
  return make_error(StatusCode::kOutOfRange, "this keeper has no WAL of timeline {} at {}; uploaded_lsn={}",
                    log.timeline, lsn, log.uploaded_lsn);
}

}  // namespace

proto::ReadWalReply ReadServer::make_reply(const Log& log, const proto::ReadWalRequest& request,
                                           Lsn end_lsn) const {
  proto::ReadWalReply reply = make_reply(log);
  if (end_lsn > log.get_served_lsn()) return reply;
  const proto::TermStart& end_term = consensus::find_end_term(log.durable_metadata.history(), end_lsn);
  reply.set_end_term(end_term.term());
  reply.set_end_nonce(end_term.nonce());
  if (end_term.term() == request.previous_term() && !request.requests_history()) return reply;
  for (const proto::TermStart& entry : log.durable_metadata.history()) {
    if (Lsn(entry.start_lsn()) < end_lsn) *reply.add_history() = entry;
  }
  return reply;
}

proto::ReadWalReply ReadServer::make_reply(const Log& log) const {
  proto::ReadWalReply reply;
  reply.set_commit_lsn(log.get_served_lsn().value);
  reply.set_uploaded_lsn(log.uploaded_lsn.value);
  reply.set_background_rate_bytes(congestion_.get_rate_limit_bytes(environment_.get_time()));
  return reply;
}

void ReadServer::read_wal(Log& log, const proto::ReadWalRequest& request,
                          PayloadReplyHandler<proto::ReadWalReply> handler) {
  const Duration wait = std::min<Duration>(std::chrono::milliseconds(request.wait_ms()), kMaxWait);
  Read read{request, std::move(handler), environment_.get_time() + wait};
  if (can_serve(log, request) || request.wait_ms() == 0) return serve_read(log, std::move(read));
  std::vector<Read>& reads = waiting_reads_[log.timeline];
  if (reads.size() >= kMaxWaitingReadsPerLog) {
    return read.handler(make_error(StatusCode::kUnavailable, "{} reads already wait for WAL of timeline {}",
                                   reads.size(), log.timeline),
                        {});
  }
  earliest_deadline_ = std::min(earliest_deadline_, read.deadline);
  reads.push_back(std::move(read));
}

void ReadServer::fetch_wal(Log& log, const proto::FetchWalRequest& request,
                           PayloadReplyHandler<proto::FetchWalReply> handler) {
  const Lsn start_lsn(request.start_lsn());
  const Lsn end_lsn =
      WalReader::find_read_end(log, {start_lsn, log.flush_lsn}, limit_read_size(request.max_bytes()));
  if (end_lsn == start_lsn) return handler(make_not_local_error(log, start_lsn), {});
  if (const Status status = begin_background_read(); !status.ok()) return handler(status, {});
  proto::FetchWalReply reply;
  reply.set_background_rate_bytes(background_rate_.get_rate_bytes());
  reply.set_history_term(consensus::get_last_term(log.durable_metadata.history()).value);
  reply.set_commit_lsn(log.readable_lsn.value);
  reader_.read(log, {start_lsn, end_lsn},
               [this, reply, handler = std::move(handler)](StatusOr<std::string> wal) {
                 --background_read_count_;
                 wal.ok() ? handler(reply, *wal) : handler(wal.status(), {});
               });
}

void ReadServer::serve_waiting_reads(Log& log) {
  serve_reads_if(log, [&](const Read& read) {
    return can_serve(log, read.request) || is_from_other_fork(log, read.request);
  });
}

void ReadServer::tick() {
  const TimePoint now = environment_.get_time();
  while (!cached_objects_.empty() && cached_objects_.front().expiry_time <= now) cached_objects_.pop_front();
  if (now < earliest_deadline_) return;
  earliest_deadline_ = TimePoint::max();
  std::vector<TimelineId> due_timelines;
  for (const auto& [timeline, reads] : waiting_reads_) {
    for (const Read& read : reads) {
      if (read.deadline <= now) due_timelines.push_back(timeline);
      if (read.deadline > now) earliest_deadline_ = std::min(earliest_deadline_, read.deadline);
    }
  }
  for (const TimelineId timeline : due_timelines) {
    Log& log = *store_.find_log(timeline);
    log.has_expired_read = log.is_writer_silent;
    serve_reads_if(log, [&](const Read& read) { return read.deadline <= now; });
  }
}

void ReadServer::serve_reads_if(Log& log, const std::function<bool(const Read&)>& is_due) {
  const auto position = waiting_reads_.find(log.timeline);
  if (position == waiting_reads_.end()) return;
  std::vector<Read> reads = std::move(position->second);
  waiting_reads_.erase(position);
  for (Read& read : reads) {
    is_due(read) ? serve_read(log, std::move(read)) : waiting_reads_[log.timeline].push_back(std::move(read));
  }
}

void ReadServer::serve_read(Log& log, Read read) {
  const Lsn start_lsn(read.request.start_lsn());
  if (!can_serve(log, read.request)) return read.handler(make_reply(log), {});
  if (log.is_diverged())
    read.request.set_max_bytes(
        std::min(limit_read_size(read.request.max_bytes()), log.get_served_lsn() - start_lsn));
  const uint64_t max_bytes = limit_read_size(read.request.max_bytes());
  const LsnRange range{
      start_lsn, WalReader::find_read_end(log, {start_lsn, std::min(log.readable_lsn, start_lsn + max_bytes)},
                                          max_bytes)};
  if (range.end_lsn == start_lsn) {
    if (read.request.is_local_only()) return read.handler(make_not_local_error(log, start_lsn), {});
    return read_archive(log, std::move(read));
  }
  if (const auto cached = reader_.find_cached(log, range))
    return read.handler(make_reply(log, read.request, range.end_lsn), cached->bytes);
  if (const Status status = begin_background_read(); !status.ok()) return read.handler(status, {});
  reader_.read(log, range,
               [this, &log, range, request = read.request,
                handler = std::move(read.handler)](StatusOr<std::string> wal) {
                 --background_read_count_;
                 // Another keeper, or this one later, can serve what is damaged here.
                 if (!wal.ok()) return handler(Status(StatusCode::kUnavailable, wal.status().message()), {});
                 handler(make_reply(log, request, range.end_lsn), *wal);
               });
}

void ReadServer::read_archive(Log& log, Read read) {
  const Lsn start_lsn(read.request.start_lsn());
  const uint64_t max_bytes = limit_read_size(read.request.max_bytes());
  for (const CachedObject& object : cached_objects_) {
    if (object.timeline == log.timeline && start_lsn >= object.start_lsn &&
        start_lsn < object.start_lsn + object.wal.size()) {
      return read.handler(make_reply(log),
                          std::string_view(object.wal).substr(start_lsn - object.start_lsn, max_bytes));
    }
  }
  if (const Status status = begin_background_read(); !status.ok()) return read.handler(status, {});
  environment_.run_in_background(
      WorkKind::kArchiveRead,
      [archive = log_client::WalArchive(environment_.get_object_store(), log.timeline), start_lsn] {
        return archive.read_from(start_lsn);
      },
      [this, &log, start_lsn, max_bytes, handler = std::move(read.handler)](StatusOr<std::string> wal) {
        --background_read_count_;
        if (absl::IsNotFound(wal.status()) && start_lsn >= log.uploaded_lsn) {
          wal = make_error(StatusCode::kUnavailable,
                           "this keeper has not yet copied the WAL of timeline {} at {}", log.timeline,
                           start_lsn);
        }
        if (!wal.ok()) return handler(wal.status(), {});
        handler(make_reply(log), std::string_view(*wal).substr(0, max_bytes));
        if (wal->size() <= max_bytes) return;
        if (cached_objects_.size() == kMaxCachedObjectCount) cached_objects_.pop_front();
        cached_objects_.push_back(
            {log.timeline, start_lsn, *std::move(wal), environment_.get_time() + kObjectCacheDuration});
      });
}

Status ReadServer::begin_background_read() {
  if (background_read_count_ >= kMaxBackgroundReadCount) {
    return make_error(StatusCode::kUnavailable, "{} reads of old WAL are already running",
                      background_read_count_);
  }
  ++background_read_count_;
  return OkStatus();
}

}  // namespace baton::keeper
