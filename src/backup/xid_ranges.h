#pragma once

#include "backup/bucket.h"
#include "catalog/timeline_records.h"

// Two sites that recover a tenant from one copy share only the second bucket, so it records their ranges of
// transaction ids.

namespace baton::backup {

/// The common prefix of the keys of the claims for `tenant_id`.
std::string get_claim_prefix(TenantId tenant_id);

/// Returns a range below kXidRangesPerCycle that no other call has returned for `tenant_id`, while one is
/// left. It is random, because a roll-back or a duplicate of the bucket lacks the later claims.
StatusOr<uint64_t> claim_xid_range(const Bucket& bucket, TenantId tenant_id);

}  // namespace baton::backup
