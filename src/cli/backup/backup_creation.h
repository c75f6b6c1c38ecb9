#pragma once

#include "cli/backup/transfer.h"

namespace baton::cli {

/// Brings the second bucket up to date with every tenant and retained history. One that cannot be copied
/// keeps its previous copy, and makes the result an error once the others are stored.
Status create_backup(Transfer& transfer);

}  // namespace baton::cli
