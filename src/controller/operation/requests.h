#pragma once

#include "controller/cluster.h"
#include "protocol/operation.pb.h"

/// Requests of nodes and programs that have the cluster secret. Each stores an operation and waits for its
/// end.
namespace baton::controller {

proto::Actor make_cluster_actor();

/// As OperationExecutor::submit_operation. No operation is refused or placed by a failed probe from before
/// this call.
Task<StatusOr<proto::Operation>> submit_operation(Cluster* cluster, proto::Operation operation);

Task<StatusOr<proto::TenantRecord>> create_tenant(Cluster* cluster, proto::CreateTenantRequest request);
Task<StatusOr<proto::Empty>> delete_tenant(Cluster* cluster, proto::DeleteTenantRequest request);
Task<StatusOr<proto::Empty>> split_tenant(Cluster* cluster, proto::SplitTenantRequest request);
Task<StatusOr<proto::TenantRecovery>> recover_tenant(Cluster* cluster, proto::RecoverTenantRequest request);

Task<StatusOr<proto::Empty>> check_executor(Cluster* cluster, proto::CheckExecutorRequest request);

}  // namespace baton::controller
