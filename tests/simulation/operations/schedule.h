#pragma once

#include <map>
#include <string>

#include "common/status.h"

namespace baton::operation_simulation {

/// Returns the first violated invariant. Adds the schedule's operations to `outcome_counts`, by kind and
/// result.
Status run_schedule(uint64_t seed, bool prints_trace, std::map<std::string, uint64_t>& outcome_counts);

}  // namespace baton::operation_simulation
