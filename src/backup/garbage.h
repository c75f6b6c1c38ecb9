#pragma once

#include <set>

#include "backup/index.h"

// README.md explains why these steps are safe.

namespace baton::backup {

/// The objects that no copy which starts from now on can need, unless it inherits them from the index.
struct GarbageCandidates {
  /// Keys of Bucket::objects: those that the cluster's own bucket lacks.
  std::set<std::string> object_keys;
  /// Keys of Bucket::root.
  std::set<std::string> manifest_keys;
  std::vector<std::string> batch_keys;
  std::vector<std::string> claim_keys;
};

/// Without `own_objects`, this lists only the batches, which is cheap.
StatusOr<GarbageCandidates> list_garbage_candidates(const Bucket& bucket, ObjectStore* own_objects);

/// Deletes the `candidates` that neither `index` nor a pin needs. `index` must have been written after every
/// copy had ended that was running during the listing, and must also have the copies that its writer may
/// still commit. `timelines` are those of the catalog at that time.
Status delete_garbage(const Bucket& bucket, GarbageCandidates candidates, const proto::BackupIndex& index,
                      const std::set<uint64_t>& timelines);

}  // namespace baton::backup
