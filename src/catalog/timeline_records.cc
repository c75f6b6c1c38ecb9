#include "catalog/timeline_records.h"
#include "common/postgres_version.h"

namespace baton {

std::string to_string(TenantId id) { return to_string(TimelineId(id.value)); }

StatusOr<TenantId> parse_tenant_id(std::string_view text) {
  if (const StatusOr<TimelineId> id = parse_timeline_id(text); id.ok()) return TenantId(id->value);
  return make_error(StatusCode::kInvalidArgument, "{:?} is not a tenant id of 16 hexadecimal digits", text);
}

}  // namespace baton

namespace baton::catalog {
namespace {

using proto::TenantRecord;

/// Searches the timelines that have no Deletion yet.
TimelineRecord find_timeline(const TenantPtr& tenant, TimelineId timeline) {
  if (tenant->abandoned_record().timeline() == timeline.value)
    return {get_initial_end_state(tenant->abandoned_record()), {tenant, &tenant->abandoned_record()}};
  for (const TenantRecord* record : {tenant.get(), &tenant->pending_successor()}) {
    if (record->timeline() != timeline.value) continue;
    if (record->state() == TenantRecord::DELETING) return {get_initial_end_state(*record), {tenant, record}};
    const bool is_active = record->state() == TenantRecord::ACTIVE;
    return {is_active ? proto::TIMELINE_ACTIVE : proto::TIMELINE_CREATING, {tenant, record}};
  }
  return {};
}

}  // namespace

TenantId get_tenant_id(const TenantRecord& tenant) {
  if (tenant.id() != 0) return TenantId(tenant.id());
  return TenantId(tenant.former_timelines().empty() ? tenant.timeline() : tenant.former_timelines(0));
}

uint32_t get_postgres_major_version(const TenantRecord& tenant) {
  return tenant.postgres_major_version() != 0 ? tenant.postgres_major_version()
                                              : kUnrecordedPostgresMajorVersion;
}

proto::TimelineState get_timeline_state(const proto::Deletion& deletion) {
  if (deletion.state() != proto::TIMELINE_UNKNOWN) return deletion.state();
  // The nodes of an earlier release have dropped their copies of such a history.
  if (deletion.tenant().history_end().lsn() != 0 && deletion.pending_keepers().empty())
    return proto::TIMELINE_ARCHIVED;
  return get_initial_end_state(deletion.tenant());
}

proto::TimelineState get_initial_end_state(const TenantRecord& tenant) {
  return tenant.has_history_end() ? proto::TIMELINE_SEALED : proto::TIMELINE_PURGED;
}

StatusOr<TimelineRecord> read_timeline_record(CatalogCache& cache, EtcdClient& etcd, TimelineId timeline) {
  if (const Status status = cache.refresh(); !status.ok())
    return make_error(StatusCode::kUnavailable, "{}", status);
  if (!cache.is_current()) return absl::UnavailableError("the catalog does not follow etcd");
  // A record is removed only after its successor is stored, so this order of reads misses none.
  for (const TenantPtr& tenant : cache.list_tenants()) {
    if (TimelineRecord record = find_timeline(tenant, timeline); record.tenant) return record;
  }
  TenantRecord selector;
  selector.set_timeline(timeline.value);
  ASSIGN_OR_RETURN(const auto deletion, read_record<proto::Deletion>(etcd, get_deletion_key(selector)));
  if (deletion.record) {
    return TimelineRecord{get_timeline_state(*deletion.record),
                          std::make_shared<TenantRecord>(deletion.record->tenant())};
  }
  ASSIGN_OR_RETURN(const auto tombstone, etcd.get(get_tombstone_key(timeline)));
  return TimelineRecord{tombstone ? proto::TIMELINE_PURGED : proto::TIMELINE_UNKNOWN};
}

}  // namespace baton::catalog
