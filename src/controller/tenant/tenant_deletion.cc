#include "controller/tenant/tenant_deletion.h"

#include "consensus/quorum.h"
#include "controller/recovery/catalog_backup.h"
#include "controller/recovery/surviving_wal.h"
#include "controller/tenant/tenant_flush.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

using catalog::get_deletion_key;
using catalog::is_retained;
using proto::TenantRecord;

constexpr Duration kDeleteLogTimeout = 10s;
constexpr Duration kDeleteTimelineTimeout = 10min;
/// A longer tail does not fit into etcd, and stays in the sealed log.
constexpr size_t kMaxStoredTailBytes = 512 * kKiB;

/// Several requests and controllers can work on one deletion. One that is behind the others must neither
/// forget the end of a history whose log is deleted, nor retain a history again that was purged.
Task<Status> store_deletion(Cluster* cluster, proto::Deletion deletion, bool is_first_step = false) {
  const auto update_record = [&](std::optional<proto::Deletion>& current) {
    const proto::HistoryEnd& end = deletion.tenant().history_end();
    if (deletion.tenant().has_history_end()) {
      if (is_first_step && current) return OkStatus();
      const bool is_purged = !current || !current->tenant().has_history_end();
      const uint64_t end_lsn = current ? current->tenant().history_end().lsn() : 0;
      if (!is_first_step && (is_purged || (end_lsn != 0 && end_lsn != end.lsn())))
        return absl::AbortedError("another request has advanced the deletion");
    }
    current = deletion;
    return OkStatus();
  };
  co_return co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::modify_record<proto::Deletion>(etcd, get_deletion_key(deletion.tenant()), update_record)
        .status();
  });
}

Task<StatusOr<std::vector<proto::Deletion>>> list_deletions(Cluster* cluster) {
  // Continuing the deletions of an etcd that was rolled back would make its records look current.
  if (!cluster->node.catalog->is_current()) CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  CO_ASSIGN_OR_RETURN(const catalog::KeyRange range,
                      co_await cluster->call_etcd([](catalog::EtcdClient& etcd) {
                        return etcd.get_prefix(catalog::kDeletionPrefix);
                      }));
  std::vector<proto::Deletion> deletions;
  for (const catalog::KeyValue& entry : range.entries)
    CO_RETURN_IF_ERROR(decode_stored_message(entry.value, deletions.emplace_back()));
  co_return deletions;
}

/// Moves the record of `tenant`'s timeline out of the catalog. An ACTIVE one is an error unless
/// `may_be_active` is set.
Task<StatusOr<proto::Deletion>> begin_deletion(Cluster* cluster, TenantRecord tenant, bool may_be_active) {
  const auto is_same_timeline = [&](const OptionalTenant& current) {
    return current && current->timeline() == tenant.timeline();
  };
  CO_ASSIGN_OR_RETURN(const OptionalTenant marked,
                      co_await cluster->modify_tenant(tenant.name(), [&](OptionalTenant& current) {
                        if (!is_same_timeline(current)) return OkStatus();
                        if (current->state() == TenantRecord::ACTIVE && !may_be_active)
                          return absl::AlreadyExistsError("the tenant is active");
                        current->set_state(TenantRecord::DELETING);
                        if (may_be_active) current->clear_history_end();
                        if (tenant.has_history_end()) *current->mutable_history_end() = tenant.history_end();
                        return OkStatus();
                      }));

  // If a restore has replaced the timeline meanwhile, the successor in `tenant` is no longer pending.
  tenant.clear_pending_successor();
  const TenantRecord& record = is_same_timeline(marked) ? *marked : tenant;
  if (record.has_abandoned_record())
    CO_RETURN_IF_ERROR(co_await abandon_tenant(cluster, record.abandoned_record()));
  if (record.has_pending_successor())
    CO_RETURN_IF_ERROR(co_await abandon_tenant(cluster, record.pending_successor()));
  const proto::Deletion deletion = make_deletion(record);
  CO_RETURN_IF_ERROR(co_await store_deletion(cluster, deletion, /*is_first_step=*/true));

  const auto result = co_await cluster->modify_tenant(tenant.name(), [&](OptionalTenant& current) {
    if (is_same_timeline(current)) current.reset();
    return OkStatus();
  });
  CO_RETURN_IF_ERROR(result.status());
  co_return deletion;
}

/// Returns whether any keeper has left deletion->pending_keepers.
Task<bool> delete_logs(Cluster* cluster, proto::Deletion* deletion) {
  proto::DeleteLogRequest request;
  request.set_timeline(deletion->tenant().timeline());
  const NodeIds keeper_ids(deletion->pending_keepers().begin(), deletion->pending_keepers().end());
  const auto replies =
      co_await cluster->call_live_nodes<proto::Empty>(keeper_ids, request, kDeleteLogTimeout);
  deletion->clear_pending_keepers();
  for (size_t index = 0; index < keeper_ids.size(); ++index) {
    const catalog::NodePtr keeper = cluster->node.catalog->find_node(keeper_ids[index]);
    const bool is_retired = !keeper || (keeper->is_draining() && !cluster->is_live(keeper_ids[index]));
    if (!replies[index].ok() && !is_retired) deletion->add_pending_keepers(keeper_ids[index]);
  }
  co_return std::cmp_less(deletion->pending_keepers_size(), keeper_ids.size());
}

/// Deletes the logs once object storage has their WAL, and the catalog's backup has the history's end.
Task<Status> archive_history(Cluster* cluster, proto::Deletion deletion) {
  if (deletion.tenant().history_end().lsn() == 0) {
    CO_ASSIGN_OR_RETURN(SurvivingWal wal, co_await seal_log(cluster, deletion.tenant()));
    CO_RETURN_IF_ERROR(co_await upload_log(cluster, deletion.tenant(), wal.committed_lsn));
    if (wal.tail.size() > kMaxStoredTailBytes) co_return OkStatus();
    proto::HistoryEnd& end = *deletion.mutable_tenant()->mutable_history_end();
    end.set_lsn(wal.committed_lsn.value);
    end.set_tail_wal(std::move(wal.tail));
    CO_RETURN_IF_ERROR(co_await store_deletion(cluster, deletion));
  }
  const auto has_log = [&](const std::string& keeper_id) {
    return std::ranges::count(deletion.pending_keepers(), keeper_id) > 0;
  };
  if (!deletion.pending_keepers().empty() && consensus::has_quorum(deletion.tenant().keepers(), has_log))
    CO_RETURN_IF_ERROR((co_await back_up_catalog_now(cluster, {})).status());
  if (!co_await delete_logs(cluster, &deletion)) co_return OkStatus();
  co_return co_await store_deletion(cluster, deletion);
}

Task<Status> delete_data(Cluster* cluster, proto::Deletion deletion) {
  const TenantRecord& tenant = deletion.tenant();
  if (is_retained(tenant)) co_return co_await archive_history(cluster, deletion);
  // A keeper may upload WAL until it learns of the deletion, so objects are deleted after each one.
  if (!co_await delete_logs(cluster, &deletion) && !deletion.has_objects()) co_return OkStatus();
  proto::DeleteTimelineRequest request;
  request.set_timeline(tenant.timeline());
  request.set_shard_count(tenant.shards_size());
  CO_RETURN_IF_ERROR(
      (co_await cluster->call_any_pageserver<proto::Empty>(tenant, request, kDeleteTimelineTimeout))
          .status());
  spdlog::info("deleted the objects of tenant {} with timeline {}", tenant.name(),
               TimelineId(tenant.timeline()));
  deletion.set_has_objects(false);
  if (!deletion.pending_keepers().empty()) co_return co_await store_deletion(cluster, deletion);
  co_return co_await cluster->call_etcd(
      [&](catalog::EtcdClient& etcd) { return etcd.remove(get_deletion_key(tenant)); });
}

}  // namespace

proto::Deletion make_deletion(TenantRecord tenant) {
  if (!is_retained(tenant)) {
    tenant.clear_owner_password();
    tenant.clear_admin_password();
  }
  tenant.clear_abandoned_record();
  tenant.clear_pending_successor();
  proto::Deletion deletion;
  for (const auto& keeper : consensus::list_keepers(tenant.keepers()))
    deletion.add_pending_keepers(keeper.id());
  deletion.mutable_pending_keepers()->MergeFrom(tenant.keeper_change().removed_keepers());
  deletion.set_has_objects(true);
  *deletion.mutable_tenant() = std::move(tenant);
  return deletion;
}

Task<StatusOr<proto::Empty>> delete_tenant(Cluster* cluster, proto::DeleteTenantRequest request) {
  std::vector<TenantRecord> records;
  if (request.purges_history()) {
    CO_ASSIGN_OR_RETURN(records, co_await list_retained_records(cluster, request.name()));
    for (TenantRecord& record : records) record.clear_history_end();
  }
  StatusOr<TenantRecord> tenant = co_await cluster->read_active_tenant(request.name());
  if (records.empty() || !absl::IsNotFound(tenant.status())) {
    CO_RETURN_IF_ERROR(tenant.status());
    if (!request.purges_history()) tenant->mutable_history_end()->set_time_us(get_unix_time_us());
    records.insert(records.begin(), *tenant);
  }
  for (const TenantRecord& record : records) {
    const BusyTimeline busy_timeline(*cluster, TimelineId(record.timeline()));
    CO_ASSIGN_OR_RETURN(const proto::Deletion deletion,
                        co_await begin_deletion(cluster, record, /*may_be_active=*/true));
    if (const Status status = co_await delete_data(cluster, deletion); !status.ok())
      spdlog::warn("the data of tenant {} will be deleted later: {}", record.name(), status);
  }
  co_return proto::Empty();
}

Task<Status> abandon_tenant(Cluster* cluster, TenantRecord tenant) {
  const Status status =
      (co_await begin_deletion(cluster, std::move(tenant), /*may_be_active=*/false)).status();
  co_return absl::IsAlreadyExists(status) ? OkStatus() : status;
}

Task<StatusOr<std::vector<TenantRecord>>> list_retained_records(Cluster* cluster, std::string name) {
  CO_ASSIGN_OR_RETURN(const auto deletions, co_await list_deletions(cluster));
  std::vector<TenantRecord> records;
  for (const proto::Deletion& deletion : deletions) {
    if (deletion.tenant().name() == name && is_retained(deletion.tenant()))
      records.push_back(deletion.tenant());
  }
  std::ranges::sort(records, std::greater(),
                    [](const TenantRecord& record) { return record.history_end().time_us(); });
  co_return records;
}

Task<Status> resume_deletions(Cluster* cluster) {
  CO_ASSIGN_OR_RETURN(const auto deletions, co_await list_deletions(cluster));
  Status status;
  for (const proto::Deletion& deletion : deletions) {
    if (cluster->is_busy(TimelineId(deletion.tenant().timeline()))) continue;
    status.Update(co_await delete_data(cluster, deletion));
  }
  co_return status;
}

}  // namespace baton::controller
