#pragma once

#include "catalog/catalog_cache.h"

/// Tenant ids, and the states of timelines: CREATING, ACTIVE, SEALED, ARCHIVED, PURGED.
///
/// Invariant: a node drops its copy of an ended timeline only if a record says ARCHIVED or PURGED. The
/// absence of a record proves nothing, because etcd may be an older copy.
namespace baton {

/// Stays the same through restores, recoveries and undeletions. Formats as 16 hexadecimal digits.
using TenantId = TaggedInteger<struct TenantTag>;

std::string to_string(TenantId id);
StatusOr<TenantId> parse_tenant_id(std::string_view text);

}  // namespace baton

template <>
struct fmt::formatter<baton::TenantId> : fmt::formatter<baton::TimelineId> {
  auto format(baton::TenantId id, format_context& context) const {
    return fmt::formatter<baton::TimelineId>::format(baton::TimelineId(id.value), context);
  }
};

namespace baton::catalog {

/// These three derive the value for a record from before release 0.2.0, so that no record needs a migration.
/// The id of such a tenant is that of its first timeline.
TenantId get_tenant_id(const proto::TenantRecord& tenant);
uint32_t get_postgres_major_version(const proto::TenantRecord& tenant);
proto::TimelineState get_timeline_state(const proto::Deletion& deletion);

/// Returns SEALED or PURGED for a record that a deletion, a restore or a recovery has just ended.
proto::TimelineState get_initial_end_state(const proto::TenantRecord& tenant);

struct TimelineRecord {
  proto::TimelineState state = proto::TIMELINE_UNKNOWN;
  /// The options and nodes of the timeline. Null if it is unknown or has only a tombstone.
  TenantPtr tenant;
};

/// Returns the current record of `timeline`, wherever etcd stores it. Blocks.
StatusOr<TimelineRecord> read_timeline_record(CatalogCache& cache, EtcdClient& etcd, TimelineId timeline);

}  // namespace baton::catalog
