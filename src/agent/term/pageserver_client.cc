#include "agent/term/pageserver_client.h"

#include <algorithm>

#include "protocol/planned_swap.pb.h"

namespace baton::agent {
namespace {

constexpr size_t kMaxUnassignedServerCount = 4;
/// How long a request may stay unanswered before the next server gets it too. An unassigned server must
/// first attach the timeline from object storage.
constexpr Duration kAssignedHedgeDelay = 30ms;
constexpr Duration kUnassignedHedgeDelay = 1s;
constexpr Duration kRetryDelay = 50ms;

template <class Reply>
struct HedgedCall {
  explicit HedgedCall(const Executor& executor) : changed(executor) {}

  AsyncCondition changed;
  std::optional<rpc::Response<Reply>> response;
  Status error = absl::DeadlineExceededError("timeout");
  /// A server has committed data beyond the requested end of the log, so no other's reply may be used.
  Status refusal;
  size_t running_count = 0;
  std::vector<proto::NodeAddress> retryable_servers;
};

Status check_reply(const proto::StartupReply&) { return OkStatus(); }
Status check_reply(const proto::StoredUnloggedRelations&) { return OkStatus(); }
Status check_reply(const proto::TimelineStatus& status) {
  if (status.ingest_error().empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "ingest has stopped: {}", status.ingest_error());
}

template <class Reply, class Request>
Task<> call_server(rpc::Client* client, proto::NodeAddress server, Request request, TimePoint deadline,
                   std::shared_ptr<HedgedCall<Reply>> call) {
  auto response =
      co_await client->call_with_payload<Reply>(server.address(), request, deadline - Clock::now());
  if (is_retryable(response.status())) call->retryable_servers.push_back(server);
  const Status status = response.ok() ? check_reply(response->message) : response.status();
  if (absl::IsOutOfRange(status)) {
    call->refusal = add_context(status, server.id());
  } else if (!status.ok()) {
    call->error = add_context(status, server.id());
  } else if (!call->response) {
    call->response = *std::move(response);
  }
  --call->running_count;
  call->changed.notify_all();
}

template <class Reply, class Request>
Task<StatusOr<rpc::Response<Reply>>> call_any_server(node::Node* node, catalog::TenantPtr tenant,
                                                     int shard_index, Request request, TimePoint deadline) {
  if (shard_index >= tenant->shards_size()) co_return absl::UnavailableError("the tenant has no page server");
  request.set_timeline(tenant->timeline());
  request.mutable_shard()->set_index(shard_index);
  request.mutable_shard()->set_count(tenant->shards_size());
  const proto::ShardRoute route = make_shard_routes(*node->catalog, *tenant)[shard_index];
  const auto call = std::make_shared<HedgedCall<Reply>>(node->executor);
  const auto is_settled = [&] { return call->response || !call->refusal.ok() || call->running_count == 0; };
  const auto start_call = [&](const proto::NodeAddress& server) {
    ++call->running_count;
    spawn(node->executor, call_server(node->client.get(), server, request, deadline, call));
  };
  // A server that has failed gets the request again while another one, which may be frozen, has not answered.
  const auto wait_until_settled = [&](TimePoint limit) -> Task<> {
    while (!co_await call->changed.wait_until(is_settled, std::min(limit, Clock::now() + kRetryDelay)) &&
           Clock::now() < limit) {
      if (Clock::now() + kRetryDelay < deadline)
        std::ranges::for_each(std::exchange(call->retryable_servers, {}), start_call);
    }
  };
  for (int index = 0; index < route.pageservers_size(); ++index) {
    const bool is_assigned = index < tenant->shards(shard_index).pageservers_size();
    const Duration delay = is_assigned ? kAssignedHedgeDelay : kUnassignedHedgeDelay;
    co_await wait_until_settled(std::min(deadline, Clock::now() + delay));
    if (call->response || !call->refusal.ok() || Clock::now() >= deadline) break;
    start_call(route.pageservers(index));
  }
  co_await wait_until_settled(TimePoint::max());
  CO_RETURN_IF_ERROR(call->refusal);
  if (call->response) co_return *std::move(call->response);
  co_return add_context(call->error, fmt::format("no page server serves shard {}", shard_index));
}

}  // namespace

std::vector<proto::ShardRoute> make_shard_routes(const catalog::CatalogCache& catalog,
                                                 const proto::TenantRecord& tenant) {
  const std::vector<catalog::NodePtr> servers = catalog.list_nodes("pageserver");
  std::vector<proto::ShardRoute> routes;
  for (const proto::ShardPlacement& shard : tenant.shards()) {
    proto::ShardRoute& route = routes.emplace_back();
    for (const std::string& server_id : shard.pageservers()) {
      if (const auto server = catalog.find_node(server_id)) *route.add_pageservers() = server->node();
    }
    size_t unassigned_count = 0;
    for (size_t offset = 0; offset < servers.size() && unassigned_count < kMaxUnassignedServerCount;
         ++offset) {
      const proto::NodeRecord& server =
          *servers[(tenant.timeline() + routes.size() + offset) % servers.size()];
      if (server.is_draining() || std::ranges::count(shard.pageservers(), server.node().id()) > 0) continue;
      *route.add_pageservers() = server.node();
      ++unassigned_count;
    }
  }
  return routes;
}

Task<Status> check_pageservers(node::Node* node, catalog::TenantPtr tenant, Duration timeout,
                               bool requires_wal_access) {
  proto::GetTimelineStatusRequest request;
  request.set_requires_wal_access(requires_wal_access);
  std::vector<Task<StatusOr<rpc::Response<proto::TimelineStatus>>>> calls;
  calls.reserve(tenant->shards_size());
  for (int index = 0; index < tenant->shards_size(); ++index) {
    calls.push_back(
        call_any_server<proto::TimelineStatus>(node, tenant, index, request, Clock::now() + timeout));
  }
  for (const auto& response : co_await await_all(std::move(calls))) CO_RETURN_IF_ERROR(response.status());
  co_return OkStatus();
}

Task<StatusOr<bool>> find_stored_unlogged_relations(node::Node* node, catalog::TenantPtr tenant, Lsn lsn,
                                                    Duration timeout) {
  proto::FindStoredUnloggedRelationsRequest request;
  request.set_lsn(lsn.value);
  CO_ASSIGN_OR_RETURN(const auto response, co_await call_any_server<proto::StoredUnloggedRelations>(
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
  const TimePoint deadline = Clock::now() + timeout;
  while (true) {
    auto response = co_await call_any_server<proto::StartupReply>(node, tenant, 0, request, deadline);
    if (response.ok() || !is_retryable(response.status()) || Clock::now() + kRetryDelay >= deadline) {
      co_return response;
    }
    co_await sleep_for(kRetryDelay);
  }
}

}  // namespace baton::agent
