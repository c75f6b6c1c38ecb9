#pragma once

#include "cli/backup/transfer.h"

namespace baton::cli {

struct TimelineCopy {
  proto::BackupEntry entry;
  /// Those of the inventory.
  std::vector<std::string> object_keys;
  /// Why the copy, although consistent, may lack acknowledged commits.
  Status staleness;
};

/// Copies one state of the timeline of `record` to the second bucket. The source is not locked: an object
/// that a page server deletes meanwhile gives NotFound, and a repetition copies only what has changed.
Task<StatusOr<TimelineCopy>> copy_timeline(Transfer* transfer, proto::TenantRecord record);

}  // namespace baton::cli
