#pragma once

struct ModifyTableState;
struct Plan;
struct PlanState;

// When a plan node's input may be computed some rows ahead without a visible difference. Every rule lists the
// safe cases.

namespace baton::compute {

/// Call it from _PG_init.
void init_lookahead_rules();

/// Returns whether `node` runs until its end, unless the statement fails.
bool runs_to_completion(const PlanState& node);

/// Returns whether computing the next rows of `plan` has no effect, and depends on nothing that the rest of
/// the statement can change. With `allows_nextval`, it may advance sequences.
bool is_order_independent(Plan* plan, bool allows_nextval);

/// Returns whether nothing that `insertion` does for a row can read a sequence's state.
bool ignores_sequences(const ModifyTableState& insertion);

}  // namespace baton::compute
