#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "pageserver/context.h"

namespace baton::pageserver {

/// Compares a family's members with the catalog. An older copy of the bucket can have a layer and lack the
/// branch that needs it, so a missing member object or manifest justifies no deletion.
/// Thread-safe.
class FamilyCheck {
 public:
  /// While no tenant record changes, etcd's deletion records are read once per `max_deletion_list_age`.
  FamilyCheck(Context& context, Duration max_deletion_list_age)
      : context_(context), max_deletion_list_age_(max_deletion_list_age) {}

  /// A MemberCheck. Returns Unavailable if `active_members` lacks a shard of an unpurged timeline that may be
  /// in `family`. Blocks.
  Status check_members(TimelineId family, const std::set<ShardKey>& active_members);

 private:
  using Records = std::map<uint64_t, catalog::TenantPtr>;

  /// Returns the ACTIVE, SEALED and ARCHIVED timelines.
  StatusOr<std::shared_ptr<const Records>> list_timelines();
  /// Returns 0 if the record has no family, and its timeline has no manifest and has not been seen with one.
  StatusOr<TimelineId> find_family(const proto::TenantRecord& tenant);

  Context& context_;
  const Duration max_deletion_list_age_;
  std::mutex mutex_;
  std::shared_ptr<const Records> records_;
  /// The restore_count and the tenant_revision before `records_` was read.
  std::pair<uint64_t, int64_t> records_version_;
  TimePoint records_time_;
  /// By timeline. A family never changes.
  absl::flat_hash_map<uint64_t, TimelineId> families_;
};

}  // namespace baton::pageserver
