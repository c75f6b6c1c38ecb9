#pragma once

#include "catalog/etcd_client.h"

// The cluster's feature level in etcd; see common/version.h. A node reads it after it has registered, and it
// is raised only if no node has registered since their records were read. So each node either holds the level
// down or sees it.

namespace baton::catalog {

/// Returns kMinFeatureLevel if etcd has none.
StatusOr<uint32_t> read_feature_level(EtcdClient& etcd);

/// Raises the stored level to the lowest one that the registered nodes know, and returns the stored level.
/// Returns Aborted if the catalog has changed meanwhile.
StatusOr<uint32_t> raise_feature_level(EtcdClient& etcd);

/// Raises the stored level to `known_level`, which etcd had before it lost its data. Returns the stored
/// level.
StatusOr<uint32_t> restore_feature_level(EtcdClient& etcd, uint32_t known_level);

}  // namespace baton::catalog
