#include "controller/tenant/tenant_flush.h"

#include "log_client/log_reader.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

constexpr Duration kCommitTimeout = 20s;
constexpr Duration kFlushTimeout = 30min;
/// Each attempt rereads the placement, so a flush follows a failover.
constexpr Duration kAttemptTimeout = 15s;

Task<Status> upload_shard(Cluster* cluster, proto::TenantRecord tenant, int shard_index, Lsn lsn) {
  proto::FlushTimelineRequest request;
  request.set_timeline(tenant.timeline());
  request.mutable_shard()->set_index(shard_index);
  request.mutable_shard()->set_count(tenant.shards_size());
  request.set_lsn(lsn.value);
  const auto reply = co_await cluster->call_node<proto::TimelineStatus>(
      tenant.shards(shard_index).pageservers(0), request, kAttemptTimeout);
  co_return reply.status();
}

Task<Status> attempt_flush(Cluster* cluster, proto::TenantRecord original, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const proto::TenantRecord tenant,
                      co_await cluster->read_active_tenant(original.name()));
  if (tenant.timeline() != original.timeline()) co_return make_missing_tenant_error(original.name());
  std::vector<Task<Status>> uploads;
  uploads.push_back(upload_log(cluster, tenant, lsn));
  for (int index = 0; index < tenant.shards_size(); ++index)
    uploads.push_back(upload_shard(cluster, tenant, index, lsn));
  for (const Status& status : co_await await_all(std::move(uploads))) CO_RETURN_IF_ERROR(status);
  co_return OkStatus();
}

}  // namespace

Task<Status> upload_log(Cluster* cluster, proto::TenantRecord tenant, Lsn lsn) {
  proto::UploadLogRequest request;
  request.set_timeline(tenant.timeline());
  request.set_lsn(lsn.value);
  std::vector<Status> errors;
  for (const auto& state : co_await cluster->call_live_nodes<proto::LogState>(
           list_ids(tenant.keepers().members()), request, kAttemptTimeout)) {
    if (state.ok()) co_return OkStatus();
    errors.push_back(state.status());
  }
  co_return make_error(StatusCode::kUnavailable, "no keeper uploaded the WAL: {}", fmt::join(errors, "; "));
}

Task<StatusOr<proto::Empty>> flush_tenant(Cluster* cluster, proto::FlushTenantRequest request) {
  CO_ASSIGN_OR_RETURN(const proto::TenantRecord tenant, co_await cluster->read_active_tenant(request.name()));
  CO_ASSIGN_OR_RETURN(const Lsn commit_lsn, co_await log_client::find_current_commit_lsn(
                                                cluster->node.client.get(), TimelineId(tenant.timeline()),
                                                tenant.keepers(), kCommitTimeout));
  CO_RETURN_IF_ERROR(co_await retry_until(Clock::now() + kFlushTimeout,
                                          [&] { return attempt_flush(cluster, tenant, commit_lsn); }));
  co_return proto::Empty();
}

}  // namespace baton::controller
