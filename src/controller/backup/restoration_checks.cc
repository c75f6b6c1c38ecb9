#include "controller/backup/restoration_checks.h"

#include "controller/tenant/timeline_archival.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

using catalog::get_tenant_id;
using proto::TenantRecord;

constexpr Duration kSweepTimeout = 10s;

/// `copied` and `own` are the last records of one tenant.
bool has_diverged(const TenantRecord& copied, const TenantRecord& own, const backup::Records& copied_records,
                  bool is_undeleted) {
  if (own.timeline() == copied.timeline()) return false;
  if (backup::includes_timeline(own, copied.timeline())) return backup::is_being_adopted(own);
  if (!backup::includes_timeline(copied, own.timeline()) || !own.has_history_end()) return true;
  // A site that was recovered elsewhere may get its tenant back, but no undeletion may silently skip its
  // commits.
  const uint64_t copied_lsn = backup::find_restored_lsn(copied_records, own.timeline());
  return !is_undeleted && copied_lsn != 0 && copied_lsn < backup::get_min_end_lsn(own.history_end());
}

Task<StatusOr<proto::Tombstone>> read_tombstone(Cluster* cluster, TimelineId timeline) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::read_record<proto::Tombstone>(etcd, catalog::get_tombstone_key(timeline));
  }));
  co_return stored.record.value_or(proto::Tombstone());
}

}  // namespace

Status check_is_active(const TenantRecord& record, const std::set<uint64_t>& active_timelines) {
  if (active_timelines.contains(record.timeline())) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "this cluster has deleted its earlier restoration. Run `baton tenant undelete {0}`, or "
      "`baton tenant delete {0} --purge`, which destroys every commit that it has made in this cluster",
      record.name());
}

Status check_no_later_commits(const proto::BackupIndex& index, const backup::WalTails& tails,
                              const backup::Records& own_records) {
  const std::vector<proto::BackupEntry> entries = backup::list_unrestored_entries(index, tails, own_records);
  if (entries.empty()) return OkStatus();
  const TenantRecord& record = entries.front().record();
  return make_error(
      StatusCode::kAlreadyExists,
      "the backup has tenant {0:?} up to {1}, and this cluster's earlier restoration of it may lack "
      "commits. To keep this cluster's tenant, select others with --tenant. To replace it, first run "
      "`baton tenant delete {0} --purge`, which destroys every commit that it has made in this cluster",
      record.name(), Lsn(tails.at(record.timeline()).end.lsn()));
}

Status check_lineages(const backup::Records& copied_records, const backup::Records& own_records,
                      const std::set<uint64_t>& undeleted_timelines) {
  const auto last_own_records = backup::find_last_records(own_records);
  for (const auto& [id, copied] : backup::find_last_records(copied_records)) {
    const auto own = last_own_records.find(id);
    if (own == last_own_records.end() ||
        !has_diverged(copied, own->second, copied_records, undeleted_timelines.contains(copied.timeline())))
      continue;
    return make_error(StatusCode::kAlreadyExists,
                      "the histories of tenant {0:?} have diverged: it continues on timeline {1} in the "
                      "backup, and on timeline "
                      "{2} in this cluster. To keep this cluster's tenant, select others with --tenant. To "
                      "replace it, first "
                      "run `baton tenant delete --id {3} --purge`, which destroys every commit that it has "
                      "made in this cluster",
                      copied.name(), TimelineId(copied.timeline()), TimelineId(own->second.timeline()), id);
  }
  return OkStatus();
}

Status check_purges_have_ended(const backup::Records& adopted_records,
                               const proto::CatalogSnapshot& catalog) {
  const auto last_records = backup::find_last_records(adopted_records);
  for (const proto::Deletion& deletion : catalog.deletions()) {
    const TenantRecord& record = deletion.tenant();
    const auto last = last_records.find(get_tenant_id(record));
    if (catalog::get_timeline_state(deletion) != proto::TIMELINE_PURGED || last == last_records.end())
      continue;
    if (!adopted_records.contains(record.timeline()) &&
        (!is_deleted_tenant(record) || backup::includes_timeline(last->second, record.timeline())))
      continue;
    return make_error(StatusCode::kUnavailable,
                      "the cluster is still deleting the purged tenant {:?}, and awaits {}", record.name(),
                      deletion.pending_keepers().empty()
                          ? "a page server"
                          : fmt::format("{}", fmt::join(deletion.pending_keepers(), ", ")));
  }
  return OkStatus();
}

Task<Status> wait_for_sweeps(Cluster* cluster, TimelineId timeline) {
  CO_ASSIGN_OR_RETURN(const proto::Tombstone tombstone, co_await read_tombstone(cluster, timeline));
  for (const std::string& node_id : tombstone.sweeping_pageservers()) {
    if (is_retired(*cluster, node_id)) continue;
    // The node answers after its earlier sweeps. It refuses this one, since the timeline is not purged.
    proto::DeleteTimelineRequest request;
    request.set_timeline(timeline.value);
    request.set_family(tombstone.family());
    const Status status =
        (co_await cluster->call_node<proto::DeleteTimelineReply>(node_id, request, kSweepTimeout)).status();
    CO_ASSIGN_OR_RETURN(const proto::Tombstone current, co_await read_tombstone(cluster, timeline));
    if (std::ranges::count(current.sweeping_pageservers(), node_id) == 0) continue;
    co_return make_error(
        StatusCode::kUnavailable,
        "{} may still be deleting an earlier restoration of this timeline; start it, or drain it "
        "if it is lost: {}",
        node_id, status.message());
  }
  co_return OkStatus();
}

}  // namespace baton::controller
