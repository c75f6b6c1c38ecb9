#include "proxy/login/cancel_forwarder.h"

#include "proxy/relay/relay_loop.h"

namespace baton::proxy {
namespace {

constexpr Duration kCancelTimeout = 5s;
/// Ends before the sender gives up, also if the two clocks run at slightly different rates.
constexpr Duration kCancelLifetime = 4s;

}  // namespace

CancelForwarder::CancelForwarder(node::Node& node, const SessionRegistry& registry)
    : node_(node), registry_(registry) {
  node.router->add_async_handler<proto::CancelQueryRequest>(
      [this](const proto::CancelQueryRequest& request) { return handle_request(request); });
}

Task<> CancelForwarder::cancel_query(uint64_t cancel_key) {
  if (const auto location = registry_.find_location(cancel_key)) {
    location->loop->cancel_request(location->connection_id);
    co_return;
  }
  std::vector<Task<Status>> calls;
  for (const catalog::NodePtr& proxy : node_.catalog->list_nodes("proxy")) {
    if (proxy->node().id() != node_.get_id())
      calls.push_back(forward_request(proxy->node().address(), cancel_key));
  }
  co_await await_all(std::move(calls));
}

Task<Status> CancelForwarder::forward_request(std::string address, uint64_t cancel_key) {
  proto::CancelQueryRequest request;
  request.set_cancel_key(cancel_key);
  request.set_asks_for_deadline(true);
  CO_ASSIGN_OR_RETURN(const proto::CancelQueryReply reply,
                      co_await node_.client->call<proto::CancelQueryReply>(address, request, kCancelTimeout));
  if (!reply.has_deadline_ns()) co_return OkStatus();
  const TimePoint expiry_time = Clock::now() + kCancelTimeout;
  request.set_asks_for_deadline(false);
  request.set_deadline_ns(reply.deadline_ns());
  const auto result = co_await node_.client->call<proto::CancelQueryReply>(address, request, kCancelTimeout);
  if (!result.ok()) co_await sleep_for(expiry_time - Clock::now());
  co_return result.status();
}

Task<StatusOr<proto::CancelQueryReply>> CancelForwarder::handle_request(proto::CancelQueryRequest request) {
  proto::CancelQueryReply reply;
  const auto location = registry_.find_location(request.cancel_key());
  if (!location) co_return reply;
  const int64_t now_ns = Clock::now().time_since_epoch() / 1ns;
  if (request.asks_for_deadline()) {
    reply.set_deadline_ns(now_ns + kCancelLifetime / 1ns);
  } else if (!request.has_deadline_ns() || now_ns < request.deadline_ns()) {
    location->loop->cancel_request(location->connection_id);
  }
  co_return reply;
}

}  // namespace baton::proxy
