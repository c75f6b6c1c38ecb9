#pragma once

#include "node/node.h"

/// The copy of the catalog in object storage; docs/formats/catalog.md has its format. The functions block.
namespace baton::node {

inline constexpr const char* kCatalogBackupKey = "catalog.backup";

struct CatalogBackup {
  proto::CatalogSnapshot snapshot;
  std::string etag;
  /// Whether it is encrypted with the secret that a rotation only accepts.
  bool has_second_secret = false;
};

/// Returns NotFound if there is no backup or `node` has no object storage.
StatusOr<CatalogBackup> read_backup(const Node& node);
/// Returns Aborted unless the object has `expected_etag`, or without one, unless it is absent.
Status store_backup(const Node& node, const proto::CatalogSnapshot& snapshot,
                    const std::optional<std::string>& expected_etag);

}  // namespace baton::node
