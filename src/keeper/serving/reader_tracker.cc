#include "keeper/serving/reader_tracker.h"

#include <algorithm>

namespace baton::keeper {
namespace {

constexpr Duration kLivenessTimeout = 3s;
constexpr Duration kReplicaExpiry = 60s;
constexpr Duration kPageServerExpiry = 1h;
constexpr size_t kMaxReaderCount = 4096;

uint32_t get_shard_count(const proto::ReaderProgress& progress) {
  return std::max(progress.shard().count(), 1U);
}

uint64_t get_nonzero_minimum(uint64_t left, uint64_t right) {
  return left == 0 || right == 0 ? left + right : std::min(left, right);
}

/// Returns the position of the slowest shard's fastest page server.
uint64_t get_ingested_lsn(const std::vector<const proto::ReaderProgress*>& page_servers) {
  uint32_t shard_count = 1;
  for (const auto* progress : page_servers) shard_count = std::max(shard_count, get_shard_count(*progress));
  std::vector<uint64_t> fastest_lsns(shard_count);
  for (const auto* progress : page_servers) {
    // During a split, a shard of the lower count still covers its children.
    for (uint32_t index = progress->shard().index(); index < shard_count; index += get_shard_count(*progress))
      fastest_lsns[index] = std::max(fastest_lsns[index], progress->applied_lsn());
  }
  return std::ranges::min(fastest_lsns);
}

bool lacks_report(const Log& log, const std::vector<const proto::ReaderProgress*>& page_servers) {
  const bool lacks_shard = get_ingested_lsn(page_servers) == 0;
  if (!log.expected_readers) return lacks_shard;
  return (log.expected_readers->has_page_servers && lacks_shard) ||
         std::ranges::any_of(log.expected_readers->page_server_ids, [&](const std::string& id) {
           return std::ranges::count(page_servers, id, &proto::ReaderProgress::reader_id) == 0;
         });
}

}  // namespace

void ReaderTracker::record_progress(const proto::ReaderProgress& progress, TimePoint now) {
  if (get_shard_count(progress) > kMaxReaderCount || progress.shard().index() >= get_shard_count(progress))
    return;
  std::vector<Reader>& readers = readers_[TimelineId(progress.timeline())];
  auto reader = std::ranges::find_if(readers, [&](const Reader& candidate) {
    return candidate.progress.shard().index() == progress.shard().index() &&
           candidate.progress.reader_id() == progress.reader_id();
  });
  if (reader == readers.end()) {
    reader = readers.size() < kMaxReaderCount ? readers.emplace(readers.end())
                                              : std::ranges::min_element(readers, {}, &Reader::report_time);
  }
  const bool has_advanced = progress.applied_lsn() != reader->progress.applied_lsn();
  *reader = {progress, now, now, has_advanced ? now : reader->advance_time};
}

proto::LogPressure ReaderTracker::get_pressure(const Log& log, TimePoint now) {
  proto::LogPressure pressure;
  const auto readers = readers_.find(log.timeline);
  if (readers == readers_.end()) return pressure;
  std::vector<const proto::ReaderProgress*> page_servers;
  const std::vector<uint64_t> uploaded_lsns = list_uploaded_lsns(readers->second);
  for (Reader& reader : readers->second) {
    const proto::ReaderProgress& progress = reader.progress;
    if (!progress.is_replica() && Lsn(progress.applied_lsn()) >= log.readable_lsn) reader.live_time = now;
    if (now > reader.live_time + kLivenessTimeout) continue;
    if (progress.is_replica()) {
      pressure.set_has_replica(true);
      pressure.set_replica_xmin(get_nonzero_minimum(pressure.replica_xmin(), progress.replica_xmin()));
    } else {
      page_servers.push_back(&progress);
    }
    // A server that makes no progress could not serve a swap anyway.
    if (progress.is_replica() || now > reader.advance_time + kLivenessTimeout) continue;
    // It continues after its shard's uploaded layers.
    const uint64_t uploaded_lsn = uploaded_lsns[progress.shard().index()];
    const uint64_t replay_lsn = std::max(uploaded_lsn, progress.applied_lsn());
    if (uploaded_lsn == 0 || (pressure.replay_lsn() != 0 && replay_lsn >= pressure.replay_lsn())) continue;
    pressure.set_replay_lsn(replay_lsn);
    pressure.set_slowest_ingested_lsn(progress.applied_lsn());
  }
  pressure.set_ingested_lsn(get_ingested_lsn(page_servers));
  return pressure;
}

std::vector<uint64_t> ReaderTracker::list_uploaded_lsns(const std::vector<Reader>& readers) {
  std::vector<uint64_t> lsns;
  for (const Reader& reader : readers) {
    const size_t index = reader.progress.shard().index();
    if (index >= lsns.size()) lsns.resize(get_shard_count(reader.progress));
    lsns[index] = std::max(lsns[index], reader.progress.uploaded_lsn());
  }
  return lsns;
}

Lsn ReaderTracker::get_oldest_replica_lsn(TimelineId timeline, TimePoint now) const {
  const auto readers = readers_.find(timeline);
  if (readers == readers_.end()) return {};
  uint64_t lsn = 0;
  for (const Reader& reader : readers->second) {
    if (!reader.progress.is_replica() || now > reader.report_time + kLivenessTimeout) continue;
    lsn = get_nonzero_minimum(lsn, reader.progress.applied_lsn());
  }
  return Lsn(lsn);
}

Lsn ReaderTracker::get_restart_lsn(const Log& log, TimePoint now) const {
  Lsn lsn = consensus::kMaxLsn;
  std::vector<const proto::ReaderProgress*> page_servers;
  if (const auto readers = readers_.find(log.timeline); readers != readers_.end()) {
    for (const Reader& reader : readers->second) {
      if (!reader.progress.is_replica()) page_servers.push_back(&reader.progress);
      const uint64_t reader_lsn =
          get_nonzero_minimum(reader.progress.applied_lsn(), reader.progress.restart_lsn());
      if (reader_lsn != 0) lsn = std::min(lsn, Lsn(reader_lsn));
    }
  }
  const bool may_have_replicas = !log.expected_readers || log.expected_readers->has_replicas;
  if (may_have_replicas && now < start_time_ + kReplicaExpiry) return {};
  return now < start_time_ + kPageServerExpiry && lacks_report(log, page_servers) ? Lsn() : lsn;
}

std::vector<TimelineId> ReaderTracker::expire_readers(TimePoint now) {
  std::vector<TimelineId> timelines;
  const auto is_expired = [&](const Reader& reader) {
    return now > reader.report_time + (reader.progress.is_replica() ? kReplicaExpiry : kPageServerExpiry);
  };
  for (auto position = readers_.begin(); position != readers_.end();) {
    if (std::erase_if(position->second, is_expired) > 0) timelines.push_back(position->first);
    position = position->second.empty() ? readers_.erase(position) : std::next(position);
  }
  return timelines;
}

}  // namespace baton::keeper
