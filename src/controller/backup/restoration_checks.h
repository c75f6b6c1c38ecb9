#pragma once

#include "backup/index.h"
#include "controller/cluster.h"

/// What a restoration needs of the cluster's own records. A tenant has one lineage in a cluster: each of its
/// timelines is the last one, or a former timeline of that.
namespace baton::controller {

/// Fails unless the timeline of `record` is among `active_timelines`.
Status check_is_active(const proto::TenantRecord& record, const std::set<uint64_t>& active_timelines);

/// Fails if the backup has commits of the timelines of `tails` that an earlier restoration did not get.
Status check_no_later_commits(const proto::BackupIndex& index, const backup::WalTails& tails,
                              const backup::Records& own_records);

/// Fails if a tenant has continued both in the backup and in the cluster.
Status check_lineages(const backup::Records& copied_records, const backup::Records& own_records,
                      const std::set<uint64_t>& undeleted_timelines);

/// Returns Unavailable while the record of a purge remains that would also end one of `adopted_records`.
Status check_purges_have_ended(const backup::Records& adopted_records, const proto::CatalogSnapshot& catalog);

/// Follows the record of a timeline that may have been purged, and precedes its objects. Returns Unavailable
/// while a page server may still delete them; see pageserver/backup/sweep_guard.h.
Task<Status> wait_for_sweeps(Cluster* cluster, TimelineId timeline);

}  // namespace baton::controller
