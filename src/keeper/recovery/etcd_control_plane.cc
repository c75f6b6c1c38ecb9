#include "keeper/recovery/etcd_control_plane.h"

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
  for (const catalog::TenantPtr& tenant : catalog_->list_tenants()) tenants.push_back(*tenant);
  return tenants;
}

}  // namespace baton::keeper
