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

bool has_all_shards(const std::set<ShardKey>& members, const TenantRecord& tenant) {
  for (ShardId shard{0, static_cast<uint32_t>(tenant.shards_size())}; shard.index < shard.count;
       ++shard.index) {
    if (!members.contains({TimelineId(tenant.timeline()), shard})) return false;
  }
  return true;
}

}  // namespace

StatusOr<std::shared_ptr<const FamilyCheck::Records>> FamilyCheck::list_timelines() {
  // During an outage of etcd, refresh would occupy the threads that upload.
  if (!context_.catalog->is_current()) return absl::UnavailableError("the catalog does not follow etcd");
  const TimePoint start_time = Clock::now();
  RETURN_IF_ERROR(context_.catalog->refresh());
  const proto::CatalogSnapshot header = context_.catalog->get_header();
  const std::pair<uint64_t, int64_t> version(header.restore_count(), header.tenant_revision());
  {
    const std::lock_guard lock(mutex_);
    if (records_ && records_version_ == version && start_time < records_time_ + max_deletion_list_age_)
      return records_;
  }
  Records records;
  for (const catalog::TenantPtr& tenant : context_.catalog->list_tenants()) {
    if (tenant->state() == TenantRecord::ACTIVE || tenant->has_history_end())
      records[tenant->timeline()] = tenant;
    const TenantRecord& replaced = tenant->abandoned_record();
    if (replaced.has_history_end()) records[replaced.timeline()] = {tenant, &replaced};
  }
  ASSIGN_OR_RETURN(const auto deletions, catalog::read_deletions(*context_.etcd));
  for (const proto::Deletion& deletion : deletions) {
    if (deletion.tenant().has_history_end())
      records[deletion.tenant().timeline()] = std::make_shared<TenantRecord>(deletion.tenant());
  }
  const std::lock_guard lock(mutex_);
  absl::erase_if(families_, [&](const auto& entry) { return !records.contains(entry.first); });
  records_version_ = version;
  records_time_ = start_time;
  return records_ = std::make_shared<const Records>(std::move(records));
}

Status FamilyCheck::check_members(TimelineId family, const std::set<ShardKey>& active_members) {
  ASSIGN_OR_RETURN(const auto records, list_timelines());
  for (const auto& [timeline, tenant] : *records) {
    if (has_all_shards(active_members, *tenant)) continue;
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
  return OkStatus();
}

StatusOr<TimelineId> FamilyCheck::find_family(const TenantRecord& tenant) {
  if (tenant.family() != 0) return TimelineId(tenant.family());
  if (!may_have_inherited_layers(tenant)) return TimelineId(tenant.timeline());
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
