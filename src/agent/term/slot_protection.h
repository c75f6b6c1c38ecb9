#pragma once

#include <memory>

#include "agent/process/compute.h"

// A start with wal_level=replica drops every replication slot, and max_slot_wal_keep_size invalidates slots.
// An agent's copy of the catalog can be outdated, so only etcd can confirm that the operator has asked for
// that.

namespace baton::agent {

/// Returns whether `compute`, whose archive is installed, would drop slots without that confirmation.
Task<bool> would_drop_slots_unconfirmed(node::Node* node, std::shared_ptr<const Compute> compute);

/// Has `compute` keep wal_level=logical until etcd has answered. Call it before Compute::prestart.
void keep_slots_until_confirmed(Compute& compute);

/// Calls Compute::confirm_settings once etcd has answered. `compute` must be ready.
void start_confirming_settings(node::Node* node, const std::shared_ptr<Compute>& compute);

}  // namespace baton::agent
