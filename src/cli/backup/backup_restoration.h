#pragma once

#include "cli/backup/transfer.h"

namespace baton::cli {

/// Adds the backup's tenants and retained histories to the cluster, except those that it already has. Each
/// tenant continues on a new timeline. An interrupted call can be repeated.
Status restore_backup(Transfer& transfer);

}  // namespace baton::cli
