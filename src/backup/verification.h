#pragma once

#include <optional>

#include "backup/object_copy.h"
#include "backup/wal_batch.h"

namespace baton::backup {

/// Returns DataLoss if the bucket lacks WAL of `entry` that was copied or streamed to it. Reads only a
/// listing.
Status check_wal_is_complete(const Bucket& bucket, const proto::BackupEntry& entry, const WalTail& tail);

/// Reads every object that a restoration of the tenants `names`, or of all, would need, and checks its
/// checksums, and with `passphrase` the passwords. The report's copied_bytes is the size of the layers.
StatusOr<proto::BackupReport> verify_backup(const Bucket& bucket, const std::vector<std::string>& names,
                                            const std::optional<std::string>& passphrase,
                                            LayerVerifier verify_layer);

}  // namespace baton::backup
