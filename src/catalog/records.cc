#include "catalog/records.h"

#include "catalog/continuous_job_record.h"
#include "catalog/lineage.h"
#include "common/ids.h"

namespace baton::catalog {

std::string get_deletion_key(const proto::TenantRecord& tenant) {
  return kDeletionPrefix + to_string(TimelineId(tenant.timeline()));
}

Status register_node(EtcdClient& etcd, const proto::NodeRecord& record) {
  const auto replace_record = [&](std::optional<proto::NodeRecord>& current) {
    if (current && current->role() != record.role()) {
      return make_error(StatusCode::kAlreadyExists, "node id {} is registered with role {}",
                        record.node().id(), current->role());
    }
    if (current && ignores_continuous_job_record(*current) && !ignores_continuous_job_record(record))
      RETURN_IF_ERROR(etcd.remove(kContinuousJobRecordKey));
    const bool is_draining = current && current->is_draining();
    current = record;
    current->set_is_draining(is_draining);
    return OkStatus();
  };
  return modify_record<proto::NodeRecord>(etcd, get_node_key(record.node().id()), replace_record).status();
}

Status reject_older_catalog(EtcdClient& etcd, const proto::CatalogSnapshot& current,
                            const proto::CatalogSnapshot& known, std::string_view location) {
  if (current.catalog_id() == 0 || current.catalog_id() != known.catalog_id() ||
      descends_from(current, known))
    return OkStatus();
  const auto remove_identity = [&](std::optional<proto::CatalogIdentity>& identity) {
    if (identity && identity->restore_count() == current.restore_count()) identity.reset();
    return OkStatus();
  };
  RETURN_IF_ERROR(modify_record<proto::CatalogIdentity>(etcd, kIdentityKey, remove_identity).status());
  return make_error(StatusCode::kFailedPrecondition,
                    "etcd lacks a change of tenants that {} has: etcd lost its data, probably to an older "
                    "copy; run `baton catalog restore`",
                    location);
}

StatusOr<proto::CatalogSnapshot> decode_catalog(const KeyRange& range) {
  proto::CatalogSnapshot snapshot;
  proto::CatalogIdentity identity;
  for (const KeyValue& entry : range.entries) {
    google::protobuf::Message* record = nullptr;
    if (entry.key.starts_with(kTenantPrefix)) record = snapshot.add_tenants();
    if (entry.key.starts_with(kNodePrefix)) record = snapshot.add_nodes();
    if (entry.key.starts_with(kDeletionPrefix)) record = snapshot.add_deletions();
    if (entry.key.starts_with(kTombstonePrefix)) record = snapshot.add_tombstones();
    if (entry.key == kIdentityKey) record = &identity;
    if (entry.key.starts_with(kLineagePrefix) || entry.key == kLastTenantChangeKey) {
      const uint64_t id = entry.key == kLastTenantChangeKey
                              ? 0
                              : std::strtoull(&entry.key[entry.key.rfind('/') + 1], nullptr, 16);
      (*snapshot.mutable_lineage())[id] = entry.revision;
      snapshot.set_tenant_revision(std::max(snapshot.tenant_revision(), entry.revision));
    }
    if (record != nullptr)
      RETURN_IF_ERROR(add_context(decode_stored_message(entry.value, *record), entry.key));
  }
  snapshot.set_revision(range.revision);
  snapshot.set_catalog_id(identity.id());
  snapshot.set_restore_count(identity.restore_count());
  return snapshot;
}

StatusOr<proto::CatalogSnapshot> read_catalog(EtcdClient& etcd) {
  ASSIGN_OR_RETURN(const KeyRange range, etcd.get_prefix(kCatalogPrefix));
  return decode_catalog(range);
}

StatusOr<proto::CatalogSnapshot> read_catalog_with_deletions(EtcdClient& etcd) {
  ASSIGN_OR_RETURN(const KeyRange range, etcd.get_prefix("/baton/v1/"));
  ASSIGN_OR_RETURN(proto::CatalogSnapshot snapshot, decode_catalog(range));
  if (snapshot.catalog_id() != 0) return snapshot;
  return absl::FailedPreconditionError(
      "etcd has no catalog: start a controller, or run `baton catalog restore` if etcd lost its data");
}

StatusOr<std::vector<proto::Deletion>> read_deletions(EtcdClient& etcd) {
  ASSIGN_OR_RETURN(const KeyRange range, etcd.get_prefix(kDeletionPrefix));
  ASSIGN_OR_RETURN(const proto::CatalogSnapshot snapshot, decode_catalog(range));
  return std::vector(snapshot.deletions().begin(), snapshot.deletions().end());
}

}  // namespace baton::catalog
