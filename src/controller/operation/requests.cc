#include "controller/operation/requests.h"

#include "catalog/timeline_records.h"
#include "controller/operation/executor.h"
#include "controller/recovery/tenant_recovery.h"

namespace baton::controller {
namespace {

using proto::Operation;

Task<StatusOr<Operation>> run_operation(Cluster* cluster, std::string name, Operation operation) {
  operation.set_tenant_name(name);
  *operation.mutable_actor() = make_cluster_actor();
  CO_ASSIGN_OR_RETURN(operation, co_await submit_operation(cluster, operation));
  const StatusOr<Operation> result =
      co_await cluster->operations->wait_for_operation(operation.id(), Duration::max());
  // NotFound would say that the tenant does not exist.
  if (!result.ok()) co_return absl::UnavailableError(result.status().message());
  CO_RETURN_IF_ERROR(get_error(*result));
  co_return result;
}

/// That change admits writes during an outage of object storage.
bool changes_only_log_quota(proto::UpdateTenantRequest request) {
  if (!request.options().has_log_quota_bytes()) return false;
  request.mutable_options()->clear_log_quota_bytes();
  return !request.rotate_passwords() && request.options().ByteSizeLong() == 0;
}

}  // namespace

proto::Actor make_cluster_actor() {
  proto::Actor actor;
  actor.set_name("(cluster secret)");
  actor.set_is_admin(true);
  return actor;
}

std::string get_quota_request_key(const std::string& tenant_name, uint64_t quota_bytes) {
  return fmt::format("/baton/v1/quota_requests/{}/{}", tenant_name, quota_bytes);
}

Task<StatusOr<Operation>> submit_operation(Cluster* cluster, Operation operation) {
  if (const Status status = validate_tenant_name(operation.tenant_name()); !status.ok())
    co_return operation.has_creation() ? status : make_missing_tenant_error(operation.tenant_name());
  CO_RETURN_IF_ERROR(co_await cluster->confirm_catalog());
  // `catalog restore` would discard the update of an older etcd. Other operations need object storage anyway.
  if (operation.has_update()) {
    Status status = co_await cluster->catalog_proof.check_corroborated();
    if (absl::IsUnavailable(status) && changes_only_log_quota(operation.update())) {
      const std::string key =
          get_quota_request_key(operation.tenant_name(), operation.update().options().log_quota_bytes());
      status = co_await cluster->call_etcd(
          [&key](catalog::EtcdClient& etcd) { return etcd.put(key, "").status(); });
    }
    CO_RETURN_IF_ERROR(status);
  }
  co_await cluster->monitor.recheck_down_nodes();
  co_return co_await cluster->operations->submit_operation(std::move(operation));
}

Task<StatusOr<proto::TenantRecord>> create_tenant(Cluster* cluster, proto::CreateTenantRequest request) {
  Operation operation;
  *operation.mutable_creation() = request;
  const std::string& name = request.name();
  CO_ASSIGN_OR_RETURN(operation, co_await run_operation(cluster, name, operation));
  StatusOr<proto::TenantRecord> tenant = co_await cluster->read_active_tenant(name);
  if (tenant.ok() ? catalog::get_tenant_id(*tenant).value != operation.tenant_id()
                  : absl::IsNotFound(tenant.status()))
    co_return make_error(StatusCode::kAborted, "another request has deleted tenant {}", name);
  co_return tenant;
}

Task<StatusOr<proto::Empty>> delete_tenant(Cluster* cluster, proto::DeleteTenantRequest request) {
  Operation operation;
  *operation.mutable_deletion() = request;
  CO_RETURN_IF_ERROR((co_await run_operation(cluster, request.name(), operation)).status());
  co_return proto::Empty();
}

Task<StatusOr<proto::Empty>> split_tenant(Cluster* cluster, proto::SplitTenantRequest request) {
  Operation operation;
  *operation.mutable_split() = request;
  CO_RETURN_IF_ERROR((co_await run_operation(cluster, request.name(), operation)).status());
  co_return proto::Empty();
}

Task<StatusOr<proto::TenantRecovery>> recover_tenant(Cluster* cluster, proto::RecoverTenantRequest request) {
  if (!request.has_abandoned_timeline()) co_return co_await preview_recovery(cluster, request);
  Operation operation;
  *operation.mutable_recovery() = request;
  CO_ASSIGN_OR_RETURN(operation, co_await run_operation(cluster, request.name(), operation));
  co_return operation.replacement();
}

Task<StatusOr<proto::Empty>> check_executor(Cluster* cluster, proto::CheckExecutorRequest request) {
  if (cluster->operations->is_running(request.executor_id())) co_return proto::Empty();
  co_return make_error(StatusCode::kNotFound, "executor_id={:016x} is not running", request.executor_id());
}

}  // namespace baton::controller
