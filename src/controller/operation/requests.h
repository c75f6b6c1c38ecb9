#pragma once

#include "controller/cluster.h"
#include "protocol/operation.pb.h"

/// Requests of nodes and programs that have the cluster secret. Each stores an operation and waits for its
/// end.
namespace baton::controller {

proto::Actor make_cluster_actor();

/// The revision of this etcd key is that of the latest request for `quota_bytes` while etcd may have been an
/// older copy. `catalog restore` keeps such a quota.
std::string get_quota_request_key(const std::string& tenant_name, uint64_t quota_bytes);

/// As OperationExecutor::submit_operation. No operation is refused or placed by a failed probe from before
/// this call.
Task<StatusOr<proto::Operation>> submit_operation(Cluster* cluster, proto::Operation operation);

Task<StatusOr<proto::TenantRecord>> create_tenant(Cluster* cluster, proto::CreateTenantRequest request);
Task<StatusOr<proto::Empty>> delete_tenant(Cluster* cluster, proto::DeleteTenantRequest request);
Task<StatusOr<proto::Empty>> split_tenant(Cluster* cluster, proto::SplitTenantRequest request);
Task<StatusOr<proto::TenantRecovery>> recover_tenant(Cluster* cluster, proto::RecoverTenantRequest request);

Task<StatusOr<proto::Empty>> check_executor(Cluster* cluster, proto::CheckExecutorRequest request);

}  // namespace baton::controller
