#include "controller/tenant/archive_assessment.h"

#include <algorithm>

#include "consensus/quorum.h"

namespace baton::controller {
namespace {

/// Returns the latest read of the bucket, or null.
const proto::ShardCoverage* find_latest_coverage(const std::vector<ShardReport>& reports) {
  const proto::ShardCoverage* latest = nullptr;
  for (const ShardReport& report : reports) {
    if (report.coverage.ok()) latest = &*report.coverage;
  }
  return latest;
}

/// Sets the fields of `result` that describe the end and the bucket.
void assess_coverage(const proto::TenantRecord& tenant, const ArchiveEvidence& evidence,
                     ArchiveAssessment& result) {
  result.end_lsn = Lsn(tenant.history_end().lsn());
  for (const auto& [keeper_id, lsn] : evidence.keeper_lsns) result.end_lsn = std::max(result.end_lsn, lsn);
  Lsn covered_lsn(UINT64_MAX);
  proto::SealedPosition position;
  for (int index = 0; index < tenant.shards_size(); ++index) {
    for (const ShardReport& report : evidence.shard_reports[index]) {
      if (report.coverage.ok()) result.end_lsn = std::max(result.end_lsn, Lsn(report.coverage->local_lsn()));
    }
    const proto::ShardCoverage* latest = find_latest_coverage(evidence.shard_reports[index]);
    result.has_read_bucket &= latest != nullptr;
    if (latest == nullptr) continue;
    covered_lsn = std::min(covered_lsn, Lsn(latest->covered_lsn()));
    if (index != 0 && latest->uploaded_lsn() >= position.lsn()) continue;
    position.set_lsn(latest->uploaded_lsn());
    position.set_shard_index(index);
  }
  if (!result.has_read_bucket) return;
  result.pages_position = position;
  // The bucket is ahead of every node after all machines were restored from a backup.
  result.end_lsn = std::max(result.end_lsn, covered_lsn);
  result.is_covered = tenant.history_end().lsn() != 0 && covered_lsn == result.end_lsn;
}

}  // namespace

std::set<std::string> list_storage_nodes(const proto::TenantRecord& tenant) {
  std::set<std::string> node_ids;
  for (const proto::NodeAddress& keeper : consensus::list_keepers(tenant.keepers()))
    node_ids.insert(keeper.id());
  for (const proto::ShardPlacement& shard : tenant.shards())
    node_ids.insert(shard.pageservers().begin(), shard.pageservers().end());
  return node_ids;
}

ArchiveAssessment assess_archive(const proto::TenantRecord& tenant, const ArchiveEvidence& evidence) {
  ArchiveAssessment result;
  assess_coverage(tenant, evidence, result);
  result.settled_ids = list_storage_nodes(tenant);
  for (int index = 0; index < tenant.shards_size(); ++index) {
    const std::vector<ShardReport>& reports = evidence.shard_reports[index];
    for (const std::string& node_id : tenant.shards(index).pageservers()) {
      const auto report = std::ranges::find(reports, node_id, &ShardReport::node_id);
      if (report == reports.end() || !report->coverage.ok()) {
        result.silent_ids.insert(node_id);
        result.settled_ids.erase(node_id);
      } else if (report->coverage->local_lsn() > find_latest_coverage(reports)->covered_lsn()) {
        result.settled_ids.erase(node_id);
        if (node_id != tenant.shards(index).pageservers(0)) result.new_owner_ids[index] = node_id;
      }
    }
  }
  for (const proto::NodeAddress& keeper : consensus::list_keepers(tenant.keepers())) {
    const bool is_silent = !evidence.keeper_lsns.contains(keeper.id());
    if (is_silent) result.silent_ids.insert(keeper.id());
    if (is_silent || !result.is_covered) result.settled_ids.erase(keeper.id());
  }
  for (const std::string& node_id : evidence.retired_ids) result.silent_ids.erase(node_id);
  return result;
}

}  // namespace baton::controller
