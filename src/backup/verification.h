#pragma once

#include "backup/object_copy.h"

namespace baton::backup {

/// Reads every object that a restoration of the tenants `names`, or of all, would need, and checks its
/// checksums. The report's copied_bytes is the size of the layers.
StatusOr<proto::BackupReport> verify_backup(const Bucket& bucket, const std::vector<std::string>& names,
                                            const std::string& passphrase, LayerVerifier verify_layer);

}  // namespace baton::backup
