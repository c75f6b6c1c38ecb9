#include "agent/term/pageserver_client.h"

#include <set>

#include "node/shard_call.h"
#include "protocol/echo.pb.h"
#include "protocol/fleet.pb.h"
#include "protocol/planned_swap.pb.h"

namespace baton::agent {
namespace {

Status check_ingest(const proto::TimelineStatus& status) {
  if (status.ingest_error().empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "ingest has stopped: {}", status.ingest_error());
}

Task<> send_swap_notice(rpc::Client* client, std::string address, proto::SwapNotice notice) {
  constexpr Duration kConnectTimeout = 3s;
  const auto connection = co_await client->get_connection(std::move(address), kConnectTimeout);
  if (connection.ok()) (*connection)->send(notice);
}

/// An echo is answered by a serving thread, whereas `request` waits for the shard's ingest thread.
Task<bool> is_server_overloaded(rpc::Client* client, std::string address,
                                proto::GetTimelineStatusRequest request, Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  if (!(co_await client->call<proto::EchoReply>(address, proto::EchoRequest(), timeout)).ok())
    co_return false;
  const auto status = co_await client->call<proto::TimelineStatus>(address, request, deadline - Clock::now());
  co_return absl::IsDeadlineExceeded(status.status());
}

}  // namespace

void send_swap_notices(node::Node& node, const proto::TenantRecord& tenant) {
  std::set<std::string> server_ids;
  for (const proto::ShardPlacement& shard : tenant.shards())
    server_ids.insert(shard.pageservers().begin(), shard.pageservers().end());
  proto::SwapNotice notice;
  notice.set_timeline(tenant.timeline());
  for (const std::string& server_id : server_ids) {
    if (const catalog::NodePtr server = node.catalog->find_node(server_id))
      spawn(node.executor, send_swap_notice(node.client.get(), server->node().address(), notice));
  }
}

Task<bool> has_pageserver_access(node::Node* node, catalog::TenantPtr tenant, Duration timeout) {
  const auto check_all_shards = [&]() -> Task<bool> {
    co_return (co_await check_pageservers(node, tenant, timeout, /*requires_wal_access=*/true)).ok();
  };
  std::vector<Task<bool>> checks;
  checks.push_back(check_all_shards());
  proto::GetTimelineStatusRequest request;
  request.set_timeline(tenant->timeline());
  request.mutable_shard()->set_count(tenant->shards_size());
  std::set<std::string> server_ids;
  for (int index = 0; index < tenant->shards_size(); ++index) {
    request.mutable_shard()->set_index(index);
    for (const std::string& server_id : tenant->shards(index).pageservers()) {
      const catalog::NodePtr server = node->catalog->find_node(server_id);
      if (server && server_ids.insert(server_id).second)
        checks.push_back(
            is_server_overloaded(node->client.get(), server->node().address(), request, timeout));
    }
  }
  co_return std::ranges::count(co_await await_all(std::move(checks)), true) > 0;
}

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
  return node::call_shard_with_retries<proto::StartupReply>(node, std::move(tenant), 0, request,
                                                            Clock::now() + timeout);
}

}  // namespace baton::agent
