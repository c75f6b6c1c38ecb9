#pragma once

#include <algorithm>
#include <vector>

#include "node/node.h"
#include "protocol/compute.pb.h"

namespace baton::node {

/// Returns the route of each shard: its assigned page servers, then a few that would attach on demand.
std::vector<proto::ShardRoute> make_shard_routes(const catalog::CatalogCache& catalog,
                                                 const proto::TenantRecord& tenant);

/// How long a request may stay unanswered before the next server gets it too. An unassigned server must
/// first attach the timeline from object storage.
inline constexpr Duration kAssignedHedgeDelay = 30ms;
inline constexpr Duration kUnassignedHedgeDelay = 1s;
inline constexpr Duration kPageserverRetryDelay = 50ms;

template <class Reply>
struct HedgedCall {
  AsyncCondition changed;
  Status (*check_reply)(const Reply&);
  std::optional<rpc::Response<Reply>> response;
  Status error = absl::DeadlineExceededError("timeout");
  /// A server has committed data beyond the requested end of the log, so no other's reply may be used.
  Status refusal;
  size_t running_count = 0;
  std::vector<proto::NodeAddress> retryable_servers;
};

template <class Reply, class Request>
Task<> call_server(rpc::Client* client, proto::NodeAddress server, Request request, TimePoint deadline,
                   std::shared_ptr<HedgedCall<Reply>> call) {
  auto response =
      co_await client->call_with_payload<Reply>(server.address(), request, deadline - Clock::now());
  if (is_retryable(response.status())) call->retryable_servers.push_back(server);
  const Status status = response.ok() ? call->check_reply(response->message) : response.status();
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

template <class Reply>
Status accept_reply(const Reply&) {
  return OkStatus();
}

/// Sets the timeline and the shard of `request`, and returns the first reply from the shard's route that
/// passes `check_reply`. Runs on the node's main event loop.
template <class Reply, class Request>
Task<StatusOr<rpc::Response<Reply>>> call_shard(Node* node, catalog::TenantPtr tenant, int shard_index,
                                                Request request, TimePoint deadline,
                                                Status (*check_reply)(const Reply&) = accept_reply<Reply>) {
  if (shard_index >= tenant->shards_size()) co_return absl::UnavailableError("the tenant has no page server");
  request.set_timeline(tenant->timeline());
  request.mutable_shard()->set_index(shard_index);
  request.mutable_shard()->set_count(tenant->shards_size());
  const proto::ShardRoute route = make_shard_routes(*node->catalog, *tenant)[shard_index];
  const auto call = std::make_shared<HedgedCall<Reply>>(AsyncCondition(node->executor), check_reply);
  const auto is_settled = [&] { return call->response || !call->refusal.ok() || call->running_count == 0; };
  const auto start_call = [&](const proto::NodeAddress& server) {
    ++call->running_count;
    spawn(node->executor, call_server(node->client.get(), server, request, deadline, call));
  };
  // A server that has failed gets the request again while another one, which may be frozen, has not answered.
  const auto wait_until_settled = [&](TimePoint limit) -> Task<> {
    while (!co_await call->changed.wait_until(is_settled,
                                              std::min(limit, Clock::now() + kPageserverRetryDelay)) &&
           Clock::now() < limit) {
      if (Clock::now() + kPageserverRetryDelay < deadline)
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

/// Like call_shard, but repeats the call after a retryable error.
template <class Reply, class Request>
Task<StatusOr<rpc::Response<Reply>>> call_shard_with_retries(Node* node, catalog::TenantPtr tenant,
                                                             int shard_index, Request request,
                                                             TimePoint deadline) {
  while (true) {
    auto response = co_await call_shard<Reply>(node, tenant, shard_index, request, deadline);
    if (response.ok() || !is_retryable(response.status()) || Clock::now() + kPageserverRetryDelay >= deadline)
      co_return response;
    co_await sleep_for(kPageserverRetryDelay);
  }
}

}  // namespace baton::node
