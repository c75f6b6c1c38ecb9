#include "cli/backup/backup_restoration.h"

#include "common/file.h"
#include "pageserver/remote/family.h"
#include "protocol/disaster_recovery.pb.h"

namespace baton::cli {
namespace {

constexpr Duration kAdoptionTimeout = 10min;

/// Returns the entries that `catalog` lacks.
StatusOr<std::vector<proto::BackupEntry>> select_entries(const proto::BackupIndex& index,
                                                         const proto::CatalogSnapshot& catalog) {
  if (index.catalog_id() == 0) return absl::NotFoundError("the bucket has no finished backup");
  if (index.catalog_id() == catalog.catalog_id()) {
    return absl::FailedPreconditionError(
        "this is the cluster that the backup was made of: restore it on a new cluster with an empty bucket");
  }
  const auto known_timelines = list_known_timelines(catalog);
  std::vector<proto::BackupEntry> entries;
  for (const proto::BackupEntry& entry : index.entries()) {
    const proto::TenantRecord& record = entry.record();
    if (!is_restorable(entry) || known_timelines.contains(record.timeline())) continue;
    const auto has_same_name = [&](const proto::TenantRecord& tenant) {
      return tenant.name() == record.name() && tenant.state() == proto::TenantRecord::ACTIVE;
    };
    if (!record.has_history_end() && std::ranges::any_of(catalog.tenants(), has_same_name)) {
      return make_error(StatusCode::kAlreadyExists,
                        "the cluster has another tenant {:?} than the backup: delete it first",
                        record.name());
    }
    entries.push_back(entry);
  }
  return entries;
}

/// Returns the inventory's objects that the cluster's bucket lacks.
StatusOr<std::vector<std::string>> list_missing_keys(object_store::ObjectStore& objects,
                                                     const proto::TimelineInventory& inventory) {
  absl::flat_hash_set<std::string> listed_prefixes;
  absl::flat_hash_set<std::string> existing_keys;
  std::vector<std::string> missing_keys;
  for (const std::string& key : inventory.object_keys()) {
    if (const std::string prefix = key.substr(0, key.find('/') + 1); listed_prefixes.insert(prefix).second) {
      ASSIGN_OR_RETURN(const auto listing, objects.list(prefix));
      for (const object_store::ObjectInfo& object : listing) existing_keys.insert(object.key);
    }
    if (!existing_keys.contains(key)) missing_keys.push_back(key);
  }
  return missing_keys;
}

Status write_manifests(object_store::ObjectStore& objects, TimelineId timeline,
                       const proto::TimelineInventory& inventory) {
  pageserver::ShardKey key{timeline, {0, static_cast<uint32_t>(inventory.manifests_size())}};
  for (const proto::Manifest& manifest : inventory.manifests()) {
    const auto stored = pageserver::read_manifest(objects, to_string(key));
    if (!absl::IsNotFound(stored.status())) RETURN_IF_ERROR(stored.status());
    if (stored.ok() && stored->manifest.sequence() > manifest.sequence())
      return make_error(StatusCode::kFailedPrecondition,
                        "the cluster's bucket has a newer manifest of {} than the backup", to_string(key));
    RETURN_IF_ERROR(
        objects.put(pageserver::get_manifest_key(to_string(key)), encode_stored_message(manifest)));
    RETURN_IF_ERROR(pageserver::register_family_member(objects, TimelineId(manifest.family()), key));
    ++key.shard.index;
  }
  return OkStatus();
}

Task<Status> restore_objects(Transfer* transfer, proto::BackupEntry entry) {
  object_store::ObjectStore& objects = *transfer->objects;
  CO_ASSIGN_OR_RETURN(const auto inventory,
                      co_await transfer->run_job([&] { return transfer->read_inventory(entry); }));
  CO_ASSIGN_OR_RETURN(auto keys,
                      co_await transfer->run_job([&] { return list_missing_keys(objects, inventory); }));
  CO_RETURN_IF_ERROR(
      co_await transfer->copy_objects(std::move(keys), [&](const std::string& key) -> StatusOr<size_t> {
        ASSIGN_OR_RETURN(const std::string content, transfer->backup.read_object(key));
        RETURN_IF_ERROR(objects.put(key, content));
        return content.size();
      }));
  co_return co_await transfer->run_job(
      [&] { return write_manifests(objects, TimelineId(entry.record().timeline()), inventory); });
}

Task<Status> adopt_history(rpc::Client* client, std::string controller_address, proto::BackupEntry entry) {
  proto::AdoptHistoryRequest request;
  proto::TenantRecord& record = *request.mutable_record() = entry.record();
  request.set_is_active(!record.has_history_end());
  if (request.is_active()) record.mutable_history_end()->set_time_us(get_unix_time_us());
  if (record.history_end().lsn() == 0) record.mutable_history_end()->set_lsn(entry.end_lsn());
  // No request may go to the addresses of the other cluster's nodes.
  record.clear_keepers();
  record.clear_keeper_change();
  co_return (co_await client->call<proto::Empty>(controller_address, request, kAdoptionTimeout)).status();
}

}  // namespace

Status restore_backup(Transfer& transfer) {
  ClusterClient& cluster = transfer.cluster;
  ASSIGN_OR_RETURN(const proto::CatalogSnapshot catalog, transfer.read_catalog());
  ASSIGN_OR_RETURN(const auto entries, select_entries(transfer.backup.get_index(), catalog));
  RETURN_IF_ERROR(transfer.backup.list_objects());
  // A family's members must all be in the bucket before the first one can delete layers.
  std::vector<Status> results = cluster.run(transfer.run_for_each(
      entries.size(), [&](size_t index) { return restore_objects(&transfer, entries[index]); }));

  ASSIGN_OR_RETURN(const auto controllers, cluster.list_nodes("controller"));
  ASSIGN_OR_RETURN(const auto controller, cluster.select_live_node(controllers, "controller"));
  // Tenants come last, because a repetition skips the histories that a restored tenant has replaced.
  for (const bool adopts_retained : {true, false}) {
    results = cluster.run(transfer.run_for_each(entries.size(), [&](size_t index) -> Task<Status> {
      if (!results[index].ok() || entries[index].record().has_history_end() != adopts_retained)
        co_return results[index];
      co_return co_await adopt_history(&cluster.get_client(), controller.address(), entries[index]);
    }));
    // Damage is permanent, and must not keep the other tenants from being restored.
    if (std::ranges::any_of(results,
                            [](const Status& status) { return !status.ok() && !absl::IsDataLoss(status); }))
      break;
  }
  const size_t error_count = print_errors(entries, results);
  if (error_count == 0) return OkStatus();
  return make_error(
      StatusCode::kUnavailable,
      "the restoration is incomplete, because {} of {} timelines failed; repeating the command continues it",
      error_count, entries.size());
}

}  // namespace baton::cli
