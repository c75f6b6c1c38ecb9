#pragma once

#include "agent/term/provisioning.h"
#include "agent/term/spare_coordinator.h"
#include "agent/term/suspension.h"

namespace baton::agent {

/// Runs the SQL that a READY primary needs: password changes, saved state and the test for idleness. The
/// tenant can block or break any of it, so no error or delay here counts against the compute's health.
/// Returns when the compute has ended, or with its final position when it has stopped for a suspension.
Task<std::optional<Lsn>> maintain_primary(Context* context, std::shared_ptr<Compute> compute,
                                          std::shared_ptr<CleanStop> clean_stop, Provisioner* provisioner,
                                          SpareCoordinator* spares);

}  // namespace baton::agent
