#pragma once

#include <map>

#include "catalog/timeline_records.h"

// The order of a tenant's timelines, in a cluster or in a backup. Performs no I/O.

namespace baton::backup {

/// By timeline.
using Records = std::map<uint64_t, proto::TenantRecord>;

/// Returns whether a restoration has stored this history, and has not finished with it. Such a history ends
/// in the future, so that it cannot expire.
bool is_being_adopted(const proto::TenantRecord& record);
/// Returns FailedPrecondition for such a history.
Status check_is_not_being_adopted(const proto::TenantRecord& record);

/// Returns whether `timeline` is that of `record`, or one that it has replaced.
bool includes_timeline(const proto::TenantRecord& record, uint64_t timeline);
/// Compares two records of one tenant. Release 0.2.0 could store diverged histories, of which the later one
/// is the active one, or else the one that ended last.
bool is_later_history(const proto::TenantRecord& record, const proto::TenantRecord& other);
/// Returns the last record of each tenant.
std::map<TenantId, proto::TenantRecord> find_last_records(const Records& records);

}  // namespace baton::backup
