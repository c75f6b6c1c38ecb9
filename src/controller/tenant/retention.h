#pragma once

#include "catalog/timeline_records.h"
#include "protocol/controller.pb.h"

/// Decides which ended timelines are retained, and which deleted tenant a name selects. Performs no I/O.
namespace baton::controller {

Status make_missing_tenant_error(const std::string& name);

/// Returns a deletion of which no step is done.
proto::Deletion make_deletion(proto::TenantRecord tenant);
/// If a deletion ended the timeline, its former timelines expire too.
void mark_purged(proto::Deletion& deletion);

/// Requires a history_end.
int64_t get_retention_start_us(const proto::TenantRecord& record);

/// Returns whether `record` is of a tenant that was deleted or purged, as opposed to a failed creation.
bool is_deleted_tenant(const proto::TenantRecord& record);
/// Returns whether the tenant's automatic deletion is due.
bool is_expired(const proto::TenantRecord& tenant, int64_t time_us);

struct DeletionState {
  proto::Deletion deletion;
  /// Whether it has a history_end that is within the current retention of the tenant that the history is of,
  /// or within its own min_retention_seconds.
  bool is_retained = false;
};

/// In the result, a timeline precedes those that have it among their former_timelines.
std::vector<DeletionState> assess_retention(std::vector<proto::Deletion> deletions,
                                            const std::vector<catalog::TenantPtr>& tenants, int64_t time_us);

/// Returns the last record of each deleted tenant that is within its retention, in the order of their
/// deletion.
std::vector<proto::TenantRecord> select_deleted_tenants(const std::vector<DeletionState>& states);

/// Returns the last record of the only deleted tenant that `request` may select. Returns NotFound without
/// one, and FailedPrecondition for several. A nonempty `project` hides the tenants whose last record has
/// another.
StatusOr<proto::TenantRecord> select_tenant_to_purge(const std::vector<DeletionState>& states,
                                                     const proto::DeleteTenantRequest& request,
                                                     const std::string& project);

/// Returns the retained timelines of earlier tenants with the name of `tenant` that mark_predecessor would
/// change.
std::vector<proto::Deletion> list_unmarked_predecessors(const std::vector<DeletionState>& states,
                                                        const proto::TenantRecord& tenant);
/// Records in `earlier` that `later` has had its name, before the record of `later` is removed.
void mark_predecessor(const proto::TenantRecord& later, proto::Deletion& earlier);

}  // namespace baton::controller
