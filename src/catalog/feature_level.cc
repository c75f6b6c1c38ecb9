#include "catalog/feature_level.h"

#include "catalog/records.h"
#include "common/version.h"

namespace baton::catalog {
namespace {

constexpr const char* kFeatureLevelKey = "/baton/v1/cluster_feature_level";

/// Returns the stored level, which is then at least `min_level`.
StatusOr<uint32_t> advance_stored_level(EtcdClient& etcd, uint32_t min_level,
                                        const std::optional<KeyValue>& guard = std::nullopt) {
  ASSIGN_OR_RETURN(const auto stored, read_record<proto::ClusterFeatureLevel>(etcd, kFeatureLevelKey));
  const uint32_t stored_level = stored.record ? stored.record->level() : 0;
  if (stored_level >= min_level) return std::max(stored_level, kMinFeatureLevel);
  proto::ClusterFeatureLevel record;
  record.set_level(min_level);
  RETURN_IF_ERROR(etcd.put(kFeatureLevelKey, encode_stored_message(record), stored.revision, guard).status());
  return min_level;
}

}  // namespace

StatusOr<uint32_t> read_feature_level(EtcdClient& etcd) { return advance_stored_level(etcd, 0); }

StatusOr<uint32_t> raise_feature_level(EtcdClient& etcd) {
  ASSIGN_OR_RETURN(const std::optional<KeyValue> last_change, etcd.get(kLastChangeKey));
  ASSIGN_OR_RETURN(const proto::CatalogSnapshot snapshot, read_catalog(etcd));
  // An etcd without an identity may lack the records of some nodes.
  if (!last_change || snapshot.catalog_id() == 0) return read_feature_level(etcd);
  uint32_t level = get_program_feature_level();
  for (const proto::NodeRecord& node : snapshot.nodes()) level = std::min(level, node.feature_level());
  return advance_stored_level(etcd, level, last_change);
}

StatusOr<uint32_t> restore_feature_level(EtcdClient& etcd, uint32_t known_level) {
  return advance_stored_level(etcd, known_level);
}

}  // namespace baton::catalog
