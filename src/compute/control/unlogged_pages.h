#pragma once

#include "protocol/compute_control.pb.h"

namespace baton::compute {

/// Sets unlogged_bytes and has_unlogged_relations.
void measure_unlogged_relations(proto::ControlStatus& status);

/// Logs the changed pages of those relations. Lists the relations in `state`, together with the ones
/// that an earlier clean stop saved and this primary has not used. Call it in a transaction of a control
/// session, while no other transaction runs.
void save_unlogged_relations(proto::CleanStopState& state);

/// Logs the changed pages of the current database now, so that the next clean stop logs only later changes.
/// Other transactions may run, but no second call: a page's last record must match its digest.
void log_unlogged_relations_early();

/// Call it in the postmaster, after the start gate.
void restore_unlogged_relations(const proto::CleanStopState& state);

}  // namespace baton::compute
