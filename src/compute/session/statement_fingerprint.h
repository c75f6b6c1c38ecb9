#pragma once

#include <cstdint>

struct CachedPlanSource;
struct List;

namespace baton::compute::session {

void install_fingerprint_callbacks();

/// The result is equal in all processes, and changes with `version` and when PostgreSQL would invalidate the
/// plan of `queries`: for their own objects, for the relations of `plans`, for the search path, or together
/// with all plans.
uint64_t compute_fingerprint(const CachedPlanSource& source, List* queries, List* plans, uint64_t version);

}  // namespace baton::compute::session
