#include "cluster_status/tenant_record.h"
#include "controller/api/handlers.h"
#include "controller/api/tokens.h"
#include "controller/operation/executor.h"
#include "controller/operation/requests.h"
#include "controller/tenant/lost_wal.h"
#include "controller/tenant/tenant_flush.h"
#include "controller/tenant/tenant_options.h"
#include "tenant_client/absolute_time.h"
#include "tenant_client/tenant_swap.h"

namespace baton::controller::api {
namespace {

using proto::Operation;

Json describe_operation(const Operation& operation) {
  const bool is_done = operation.step() == Operation::DONE;
  const Status status = get_error(operation);
  Json description = {
      {"id", fmt::format("{:016x}", operation.id())},
      {"kind", get_kind_name(operation)},
      {"tenant", operation.tenant_name()},
      {"tenant_id", operation.is_committed() ? Json(to_string(TenantId(operation.tenant_id()))) : Json()},
      {"state", "running"},
      {"is_committed", operation.is_committed()},
      {"accepted_at", cluster_status::describe_time(operation.accepted_at_us())},
      {"ended_at", cluster_status::describe_time(is_done ? operation.updated_at_us() : 0)},
      {"error", describe_error(status)}};
  if (is_done) description["state"] = status.ok() ? "succeeded" : "failed";
  if (operation.has_replacement()) {
    const auto& node_ids = operation.replacement().unconfirmed_nodes();
    description["start_lsn"] = to_string(Lsn(operation.replacement().end_lsn()));
    description["unconfirmed_nodes"] = NodeIds(node_ids.begin(), node_ids.end());
  }
  return description;
}

Task<StatusOr<Json>> start_operation(Call* call, std::string name, Operation operation) {
  CO_RETURN_IF_ERROR(check_requested_settings(call->options));
  operation.set_id(call->operation_id);
  operation.set_request_hash(call->request_hash);
  operation.set_tenant_name(name);
  *operation.mutable_actor() = call->actor;
  operation.set_token_revision(call->token_revision);
  operation.set_token_expires_at_us(call->token.expires_at_us());
  CO_ASSIGN_OR_RETURN(operation, co_await submit_operation(call->cluster, operation));
  call->has_operation = true;
  if (call->arguments.wait() != 0)
    operation =
        (co_await call->cluster->operations->wait_for_operation(operation.id(), call->arguments.wait() * 1s))
            .value_or(operation);
  if (operation.step() != Operation::DONE) call->http_status = 202;
  if (operation.error_code() != 0) call->http_status = classify_error(get_error(operation)).http_status;
  co_return describe_operation(operation);
}

/// For every request that creates a timeline.
StatusOr<proto::CreateTenantRequest> make_creation(const Call& call) {
  const proto::ApiArguments& arguments = call.arguments;
  proto::CreateTenantRequest request;
  request.set_name(call.subject);
  *request.mutable_options() = call.options;
  request.set_shard_count(arguments.shard_count());
  request.set_keep_passwords(arguments.keep_passwords());
  if (const auto lsn = parse_lsn(arguments.at()); lsn.ok()) {
    request.set_source_lsn(lsn->value);
  } else if (arguments.has_at()) {
    const StatusOr<int64_t> time_us = tenant_client::parse_absolute_time_us(arguments.at());
    RETURN_IF_ERROR(add_context(time_us.status(),
                                fmt::format("cannot read --at {:?} as an LSN or a time", arguments.at())));
    request.set_source_time_us(*time_us);
  }
  return request;
}

}  // namespace

Task<StatusOr<Json>> create_tenant(Call* call) {
  Operation operation;
  CO_ASSIGN_OR_RETURN(*operation.mutable_creation(), make_creation(*call));
  co_return co_await start_operation(call, call->subject, operation);
}

Task<StatusOr<Json>> create_branch(Call* call) {
  if (!validate_tenant_name(call->subject).ok()) co_return make_missing_tenant_error(call->subject);
  const Status status = (co_await read_subject_tenant(call)).status();
  if (!absl::IsNotFound(status)) CO_RETURN_IF_ERROR(status);
  // A repeated request gets its first answer, also if the source was deleted or created since.
  Operation operation;
  set_error(status, operation);
  CO_ASSIGN_OR_RETURN(*operation.mutable_creation(), make_creation(*call));
  operation.mutable_creation()->set_name(call->arguments.name());
  operation.mutable_creation()->set_source_name(call->subject);
  co_return co_await start_operation(call, call->arguments.name(), operation);
}

Task<StatusOr<Json>> undelete_tenant(Call* call) {
  Operation operation;
  CO_ASSIGN_OR_RETURN(*operation.mutable_creation(), make_creation(*call));
  operation.mutable_creation()->set_is_undeletion(true);
  if (call->arguments.has_id()) {
    CO_ASSIGN_OR_RETURN(const TenantId id, parse_tenant_id(call->arguments.id()));
    operation.mutable_creation()->set_deleted_tenant_id(id.value);
  }
  co_return co_await start_operation(call, call->subject, operation);
}

Task<StatusOr<Json>> restore_tenant(Call* call) {
  if (call->arguments.undo() == call->arguments.has_at())
    co_return absl::InvalidArgumentError("a restore needs either `at` or `undo`");
  Operation operation;
  CO_ASSIGN_OR_RETURN(*operation.mutable_restore()->mutable_point(), make_creation(*call));
  co_return co_await start_operation(call, call->subject, operation);
}

Task<StatusOr<Json>> update_tenant(Call* call) {
  Operation operation;
  *operation.mutable_update()->mutable_options() = call->options;
  operation.mutable_update()->set_rotate_passwords(call->arguments.rotate_passwords());
  return start_operation(call, call->subject, operation);
}

Task<StatusOr<Json>> split_tenant(Call* call) {
  Operation operation;
  operation.mutable_split()->set_new_shard_count(call->arguments.shard_count());
  return start_operation(call, call->subject, operation);
}

Task<StatusOr<Json>> delete_tenant(Call* call) {
  Operation operation;
  proto::DeleteTenantRequest& request = *operation.mutable_deletion();
  request.set_name(call->subject);
  request.set_purges_history(call->arguments.purge());
  if (call->arguments.has_id()) {
    CO_ASSIGN_OR_RETURN(const TenantId id, parse_tenant_id(call->arguments.id()));
    request.set_tenant_id(id.value);
  }
  co_return co_await start_operation(call, call->subject, operation);
}

Task<StatusOr<Json>> flush_tenant(Call* call) {
  CO_ASSIGN_OR_RETURN(const proto::TenantRecord tenant, co_await read_subject_tenant(call));
  proto::FlushTenantRequest request;
  request.set_name(tenant.name());
  CO_RETURN_IF_ERROR((co_await controller::flush_tenant(call->cluster, request)).status());
  Json result = {{"name", tenant.name()}};
  // The flush itself needs no access of the controller to object storage.
  const auto gaps = co_await repair_lost_wal(call->cluster, tenant);
  if (!gaps.ok()) result["wal_check_error"] = std::string(gaps.status().message());
  if (gaps.ok()) CO_RETURN_IF_ERROR(co_await report_new_lost_wal(call->cluster, tenant, *gaps));
  for (const proto::WalGap& gap : gaps.value_or(backup::WalGaps())) {
    result["lost_wal"].push_back(
        {{"start_lsn", to_string(Lsn(gap.start_lsn()))}, {"end_lsn", to_string(Lsn(gap.end_lsn()))}});
  }
  co_return result;
}

Task<StatusOr<Json>> swap_primary(Call* call) {
  CO_ASSIGN_OR_RETURN(const proto::TenantRecord tenant, co_await read_subject_tenant(call));
  co_return co_await tenant_client::swap_primary(call->cluster->node.client.get(), list_nodes(*call), tenant,
                                                 call->arguments.agent(), call->arguments.force());
}

Task<StatusOr<Json>> get_operation(Call* call) {
  const uint64_t id = parse_timeline_id(call->subject).value_or(TimelineId()).value;
  OperationExecutor& executor = *call->cluster->operations;
  CO_ASSIGN_OR_RETURN(Operation operation, co_await executor.wait_for_operation(id, 0s));
  const proto::Actor& actor = operation.actor();
  if (!is_in_scope(*call, operation.is_committed() ? operation.project() : actor.project()) ||
      (actor.name() != call->actor.name() && !allows_action(call->token, "read")))
    co_return make_error(StatusCode::kNotFound, "operation {:016x} does not exist", id);
  CO_ASSIGN_OR_RETURN(operation, co_await executor.wait_for_operation(id, call->arguments.wait() * 1s));
  co_return describe_operation(operation);
}

}  // namespace baton::controller::api
