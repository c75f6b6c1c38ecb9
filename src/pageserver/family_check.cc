#include "pageserver/family_check.h"

#include "catalog/timeline_records.h"
#include "pageserver/remote/family.h"

namespace baton::pageserver {
namespace {

using proto::TenantRecord;

/// A record without default_buffers_bytes is of release 0.1.0 or was made from a log, so its source is
/// unknown.
bool may_have_inherited_layers(const TenantRecord& tenant) {
  return !tenant.source_name().empty() || !tenant.former_timelines().empty() ||
         tenant.default_buffers_bytes() == 0;
}

/// Returns the ACTIVE, SEALED and ARCHIVED timelines that may have inherited layers.
StatusOr<std::map<uint64_t, catalog::TenantPtr>> list_derived_timelines(Context& context) {
  RETURN_IF_ERROR(context.catalog->refresh());
  std::map<uint64_t, catalog::TenantPtr> records;
  for (const catalog::TenantPtr& tenant : context.catalog->list_tenants()) {
    if (tenant->state() == TenantRecord::ACTIVE || tenant->has_history_end())
      records[tenant->timeline()] = tenant;
    const TenantRecord& replaced = tenant->abandoned_record();
    if (replaced.has_history_end()) records[replaced.timeline()] = {tenant, &replaced};
  }
  ASSIGN_OR_RETURN(const auto deletions, catalog::read_deletions(*context.etcd));
  for (const proto::Deletion& deletion : deletions) {
    if (deletion.tenant().has_history_end())
      records[deletion.tenant().timeline()] = std::make_shared<TenantRecord>(deletion.tenant());
  }
  std::erase_if(records, [](const auto& entry) { return !may_have_inherited_layers(*entry.second); });
  return records;
}

bool has_all_shards(const std::set<ShardKey>& members, const TenantRecord& tenant) {
  for (ShardId shard{0, static_cast<uint32_t>(tenant.shards_size())}; shard.index < shard.count;
       ++shard.index) {
    if (!members.contains({TimelineId(tenant.timeline()), shard})) return false;
  }
  return true;
}

}  // namespace

Status FamilyCheck::check_members(TimelineId family) {
  ASSIGN_OR_RETURN(const auto records, list_derived_timelines(context_));
  ASSIGN_OR_RETURN(const std::set<ShardKey> members, list_family_members(*context_.objects, family));
  for (const auto& [timeline, tenant] : records) {
    if (has_all_shards(members, *tenant)) continue;
    ASSIGN_OR_RETURN(const TimelineId own_family, find_family(*tenant));
    if (own_family != TimelineId() && own_family != family) continue;
    ASSIGN_OR_RETURN(const catalog::TimelineRecord current,
                     catalog::read_timeline_record(*context_.catalog, *context_.etcd, TimelineId(timeline)));
    if (current.state == proto::TIMELINE_PURGED) continue;
    return make_error(
        StatusCode::kUnavailable,
        "object storage lacks timeline {} of tenant {:?}, which may need the layers of family {}; "
        "flush or purge that tenant",
        TimelineId(timeline), tenant->name(), family);
  }
  const std::lock_guard lock(mutex_);
  absl::erase_if(families_, [&](const auto& entry) { return !records.contains(entry.first); });
  return OkStatus();
}

StatusOr<TimelineId> FamilyCheck::find_family(const TenantRecord& tenant) {
  {
    const std::lock_guard lock(mutex_);
    if (const auto entry = families_.find(tenant.timeline()); entry != families_.end()) return entry->second;
  }
  const ShardKey key{TimelineId(tenant.timeline()), {0, static_cast<uint32_t>(tenant.shards_size())}};
  const StatusOr<StoredManifest> stored = read_manifest_or_header(*context_.objects, to_string(key));
  if (absl::IsNotFound(stored.status())) return TimelineId(tenant.history_end().family());
  RETURN_IF_ERROR(stored.status());
  const std::lock_guard lock(mutex_);
  return families_[tenant.timeline()] = TimelineId(stored->manifest.family());
}

}  // namespace baton::pageserver
