#include "keeper/recovery/etcd_control_plane.h"

#include "catalog/timeline_records.h"

namespace baton::keeper {

std::string make_witness_key(const std::string& keeper_id) { return "/baton/v1/witness/" + keeper_id; }

StatusOr<proto::WitnessRecord> EtcdControlPlane::read_witness_record(const std::string& keeper_id) {
  ASSIGN_OR_RETURN(const auto stored,
                   catalog::read_record<proto::WitnessRecord>(*etcd_, make_witness_key(keeper_id)));
  if (keeper_id == keeper_id_) revision_ = stored.revision;
  proto::WitnessRecord record = stored.record.value_or(proto::WitnessRecord());
  if (record.legacy_incarnation() != 0) {
    proto::DiskMarker& marker = *record.add_markers();
    marker.set_incarnation(record.legacy_incarnation());
    marker.set_sequence(record.legacy_sequence());
    marker.set_is_clean_shutdown(record.legacy_is_clean_shutdown());
  }
  return record;
}

Status EtcdControlPlane::write_witness_record(const proto::WitnessRecord& record) {
  const std::string key = make_witness_key(keeper_id_);
  const std::string value = encode_stored_message(record);
  StatusOr<int64_t> revision = etcd_->put(key, value, revision_);
  if (absl::IsAborted(revision.status())) {
    // An earlier write whose reply was lost has taken effect.
    ASSIGN_OR_RETURN(const proto::WitnessRecord stored_record, read_witness_record(keeper_id_));
    for (const proto::DiskMarker& stored_marker : stored_record.markers()) {
      if (stored_marker.incarnation() <= record.markers().rbegin()->incarnation()) continue;
      return make_error(StatusCode::kAlreadyExists, "{} has the later incarnation {}", key,
                        stored_marker.incarnation());
    }
    revision = etcd_->put(key, value, revision_);
  }
  ASSIGN_OR_RETURN(revision_, revision);
  return OkStatus();
}

StatusOr<std::vector<proto::TenantRecord>> EtcdControlPlane::list_tenants() {
  RETURN_IF_ERROR(catalog_->refresh());
  // An etcd that lost its data lists no tenant. An empty disk that believed it would later vote, as a
  // founding member, for logs that it has forgotten.
  if (catalog_->get_header().catalog_id() == 0) return absl::UnavailableError("etcd has no catalog yet");
  std::vector<proto::TenantRecord> tenants;
  // The log of a SEALED timeline counts like an active tenant's.
  const auto add_if_retained = [&](const proto::TenantRecord& record) {
    if (record.has_history_end()) tenants.emplace_back(record).set_state(proto::TenantRecord::ACTIVE);
  };
  for (const catalog::TenantPtr& tenant : catalog_->list_tenants()) {
    tenants.push_back(*tenant);
    add_if_retained(*tenant);
    add_if_retained(tenant->abandoned_record());
  }
  // A record leaves the catalog only after its deletion is stored, so this order of reads misses none.
  ASSIGN_OR_RETURN(const auto deletions, catalog::read_deletions(*etcd_));
  for (const proto::Deletion& deletion : deletions) {
    if (catalog::get_timeline_state(deletion) == proto::TIMELINE_SEALED) add_if_retained(deletion.tenant());
  }
  return tenants;
}

}  // namespace baton::keeper
