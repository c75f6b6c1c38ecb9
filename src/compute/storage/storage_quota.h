#pragma once

// Limits the size of all logged relations to baton.storage_quota.
//
// Invariant: the shared estimate is at least that size, apart from extensions in progress. It is a page
// server's measurement plus all later extensions. An extension is refused only if no relation was dropped or
// truncated since the measurement.

#include <cstdint>

namespace baton::compute {

/// Call it from _PG_init.
void init_storage_quota();

/// Precedes the extension of a main fork. Raises 53100, unless the statement is one that frees space.
void check_storage_quota(uint32_t added_block_count);
/// These follow the WAL record of the change.
void record_storage_growth(uint32_t added_block_count);
void record_storage_reduction();

/// Exempts this process from the quota, until the next call or until its (sub)transaction aborts.
void set_storage_quota_exemption(bool is_exempt);

}  // namespace baton::compute
