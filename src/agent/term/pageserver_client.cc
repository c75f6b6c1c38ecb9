#include "agent/term/pageserver_client.h"

#include "node/shard_call.h"

#include "protocol/planned_swap.pb.h"

namespace baton::agent {
namespace {

Status check_ingest(const proto::TimelineStatus& status) {
  if (status.ingest_error().empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "ingest has stopped: {}", status.ingest_error());
}

}  // namespace

Task<StatusOr<proto::TimelineStatus>> check_pageservers(node::Node* node, catalog::TenantPtr tenant,
                                                        Duration timeout, bool requires_wal_access) {
  proto::GetTimelineStatusRequest request;
  request.set_requires_wal_access(requires_wal_access);
  std::vector<Task<StatusOr<rpc::Response<proto::TimelineStatus>>>> calls;
  calls.reserve(tenant->shards_size());
  for (int index = 0; index < tenant->shards_size(); ++index) {
    calls.push_back(node::call_shard<proto::TimelineStatus>(node, tenant, index, request,
                                                            Clock::now() + timeout, check_ingest));
  }
  const auto responses = co_await await_all(std::move(calls));
  for (const auto& response : responses) CO_RETURN_IF_ERROR(response.status());
  co_return responses.empty() ? proto::TimelineStatus() : responses.front()->message;
}

Task<StatusOr<bool>> find_stored_unlogged_relations(node::Node* node, catalog::TenantPtr tenant, Lsn lsn,
                                                    Duration timeout) {
  proto::FindStoredUnloggedRelationsRequest request;
  request.set_lsn(lsn.value);
  CO_ASSIGN_OR_RETURN(const auto response, co_await node::call_shard<proto::StoredUnloggedRelations>(
                                               node, tenant, 0, request, Clock::now() + timeout));
  co_return response.message.exist();
}

Task<StatusOr<rpc::Response<proto::StartupReply>>> fetch_startup_archive(node::Node* node,
                                                                         catalog::TenantPtr tenant, Lsn lsn,
                                                                         bool is_replica, Duration timeout) {
  proto::GetStartupArchiveRequest request;
  request.set_lsn(lsn.value);
  request.set_is_replica(is_replica);
  request.set_is_minimal(true);
  request.set_keeps_clean_stop(true);
  return node::call_shard_with_retries<proto::StartupReply>(node, std::move(tenant), 0, request,
                                                            Clock::now() + timeout);
}

}  // namespace baton::agent
