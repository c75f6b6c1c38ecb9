#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "pageserver/context.h"

namespace baton::pageserver {

/// Compares a family's member objects with the catalog. An older copy of the bucket can have the layers of a
/// PURGED timeline and lack the branch that needs them, so a missing member object justifies no deletion.
/// Thread-safe.
class FamilyCheck {
 public:
  explicit FamilyCheck(Context& context) : context_(context) {}

  /// Returns Unavailable if the bucket lacks a shard of an unpurged timeline that may be in `family`. Blocks.
  Status check_members(TimelineId family);

 private:
  /// Returns 0 if the timeline of `tenant` has no manifest and has not been seen with one.
  StatusOr<TimelineId> find_family(const proto::TenantRecord& tenant);

  Context& context_;
  std::mutex mutex_;
  /// By timeline. A family never changes.
  absl::flat_hash_map<uint64_t, TimelineId> families_;
};

}  // namespace baton::pageserver
