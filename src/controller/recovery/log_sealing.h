#pragma once

#include "consensus/quorum.h"
#include "controller/cluster.h"

/// A log is sealed once a quorum of its keepers has promised consensus::kFinalTerm. That is irreversible, so
/// only a timeline that has been deleted or replaced in the catalog is sealed.
namespace baton::controller {

/// Returns the keepers' durable states after a request to promise the final term in their latest
/// configuration.
Task<consensus::QuorumView> request_final_term(Cluster* cluster, proto::TenantRecord tenant);

/// Succeeds once a quorum of keepers has sealed or deleted the log or is among `stopped_ids`, so that no
/// writer can commit. Retries for a few seconds.
Task<Status> fence_writers(Cluster* cluster, proto::TenantRecord tenant, NodeIds stopped_ids = {});

}  // namespace baton::controller
