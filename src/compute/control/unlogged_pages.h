#pragma once

#include "protocol/compute_control.pb.h"

namespace baton::compute {

/// Sets unlogged_bytes and has_unlogged_relations.
void measure_unlogged_relations(proto::ControlStatus& status);

/// Copies those relations to the page servers through the WAL. Lists them in `state`, together with the ones
/// that an earlier clean stop saved and this primary has not used. Call it in a transaction of a control
/// session, while no other transaction runs.
void save_unlogged_relations(proto::CleanStopState& state);

/// Call it in the postmaster, after the start gate.
void restore_unlogged_relations(const proto::CleanStopState& state);

}  // namespace baton::compute
