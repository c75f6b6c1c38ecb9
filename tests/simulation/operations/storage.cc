#include "simulation/operations/storage.h"

#include <algorithm>

namespace baton::operation_simulation {
namespace {

constexpr int kQuorumCount = 2;

bool is_writable(const TimelineData::Log& log) { return log.lsn != 0 && !log.is_sealed && !log.is_deleted; }

}  // namespace

uint64_t TimelineData::get_readable_lsn() const {
  uint64_t lsn = uploaded_lsn;
  for (const auto& [node_id, log] : logs) lsn = std::max(lsn, log.lsn);
  for (const auto& [node_id, ingested_lsn] : ingested_lsns) lsn = std::max(lsn, ingested_lsn);
  return uploaded_lsn == 0 ? 0 : lsn;
}

bool TimelineData::accepts_writer() const {
  return std::ranges::count_if(logs, [](const auto& entry) { return is_writable(entry.second); }) >=
         kQuorumCount;
}

Status Storage::check_bucket() const {
  return down_ids.contains(kBucketId) ? absl::UnavailableError("the bucket is down") : OkStatus();
}

Status Storage::call_keepers(uint64_t timeline, const std::function<bool(TimelineData::Log&)>& visit) {
  const auto count = std::ranges::count_if(kKeeperIds, [&](const std::string& id) {
    return !down_ids.contains(id) && visit(timelines[timeline].logs[id]);
  });
  return count >= kQuorumCount ? OkStatus() : absl::UnavailableError("no quorum of keepers");
}

Status Storage::create_log(uint64_t timeline) {
  return call_keepers(timeline, [&](TimelineData::Log& log) {
    if (!log.is_deleted) log.lsn = std::max(log.lsn, timelines[timeline].uploaded_lsn);
    return !log.is_deleted;
  });
}

StatusOr<uint64_t> Storage::seal_log(uint64_t timeline) {
  uint64_t end_lsn = 0;
  RETURN_IF_ERROR(call_keepers(timeline, [&](TimelineData::Log& log) {
    end_lsn = std::max(end_lsn, log.lsn);
    return log.is_sealed = true;
  }));
  return end_lsn;
}

void Storage::attempt_commit(uint64_t timeline) {
  if (!call_keepers(timeline, is_writable).ok()) return;
  TimelineData& data = timelines[timeline];
  data.has_own_commit = true;
  ++data.acknowledged_lsn;
  for (auto& [keeper_id, log] : data.logs) {
    if (!down_ids.contains(keeper_id) && is_writable(log))
      log = {.lsn = data.acknowledged_lsn, .has_term = true};
  }
}

void Storage::ingest_wal(uint64_t timeline, const std::string& pageserver_id, bool uploads_pages) {
  if (down_ids.contains(pageserver_id)) return;
  TimelineData& data = timelines[timeline];
  const uint64_t lsn = data.get_readable_lsn();
  data.ingested_lsns[pageserver_id] = lsn;
  if (uploads_pages && check_bucket().ok()) data.uploaded_lsn = lsn;
}

controller::ArchiveEvidence Storage::collect_evidence(const proto::TenantRecord& tenant) {
  TimelineData& data = timelines[tenant.timeline()];
  controller::ArchiveEvidence evidence;
  for (const std::string& id : kKeeperIds) {
    if (!down_ids.contains(id)) evidence.keeper_lsns[id] = Lsn(data.logs[id].lsn);
  }
  std::vector<controller::ShardReport> reports;
  for (const std::string& id : kPageServerIds) {
    proto::ShardCoverage coverage;
    coverage.set_local_lsn(data.ingested_lsns[id]);
    coverage.set_covered_lsn(data.uploaded_lsn);
    if (!down_ids.contains(id) && check_bucket().ok()) reports.push_back({id, coverage});
  }
  evidence.shard_reports.assign(tenant.shards_size(), reports);
  return evidence;
}

void Storage::drop_copies(uint64_t timeline) {
  for (const std::string& id : kKeeperIds) timelines[timeline].logs[id] = {.is_deleted = true};
  timelines[timeline].ingested_lsns.clear();
}

}  // namespace baton::operation_simulation
