#include "keeper/recovery/etcd_control_plane.h"

#include "catalog/timeline_records.h"
#include "consensus/recovery.h"

namespace baton::keeper {

StatusOr<std::optional<proto::DiskMarker>> EtcdControlPlane::read_marker() {
  ASSIGN_OR_RETURN(const auto marker, catalog::read_record<proto::DiskMarker>(*etcd_, key_));
  revision_ = marker.revision;
  return marker.record;
}

Status EtcdControlPlane::write_marker(const proto::DiskMarker& marker) {
  const std::string value = encode_stored_message(marker);
  StatusOr<int64_t> revision = etcd_->put(key_, value, revision_);
  if (absl::IsAborted(revision.status())) {
    // An earlier write whose reply was lost has taken effect.
    ASSIGN_OR_RETURN(const std::optional<proto::DiskMarker> stored_marker, read_marker());
    if (stored_marker && consensus::is_marker_behind(marker, *stored_marker)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "{} has the later incarnation {}: another process uses this keeper's identifier",
                        key_, stored_marker->incarnation());
    }
    revision = etcd_->put(key_, value, revision_);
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
