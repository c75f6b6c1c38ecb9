#pragma once

#include "controller/cluster.h"
#include "controller/leader_election.h"
#include "protocol/operation.pb.h"

namespace baton::controller::api {

/// For a request without an operation. Removes `unfinished`, as write_audit_entry does.
Task<Status> store_audit_entry(Cluster* cluster, proto::AuditEntry entry,
                               std::optional<proto::AuditEntry> unfinished = std::nullopt);

/// While this controller leads, moves audit entries from etcd to object storage, and removes the operations
/// that ended a day ago. Runs until the process exits.
Task<> archive_audit_log(Cluster* cluster, const LeaderElection* election, Duration interval);

}  // namespace baton::controller::api
