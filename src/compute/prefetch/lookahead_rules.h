#pragma once

struct Plan;
struct PlanState;

// When a plan node's input may be computed some rows ahead without a visible difference. Every rule lists the
// safe cases.

namespace baton::compute {

/// Call it from _PG_init.
void init_lookahead_rules();

/// Returns whether the statement of `node` has no subplan, is not serializable, and runs `node` until its end
/// unless it fails.
bool allows_lookahead(const PlanState& node);

/// Returns whether computing the next rows of `plan` has no effect, raises no error for any row's values, and
/// depends on nothing that the rest of the statement can change.
bool is_order_independent(Plan* plan);

}  // namespace baton::compute
