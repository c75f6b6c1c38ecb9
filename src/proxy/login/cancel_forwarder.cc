#include "proxy/login/cancel_forwarder.h"

#include "protocol/proxy.pb.h"
#include "proxy/relay/relay_loop.h"

namespace baton::proxy {
namespace {

constexpr Duration kCancelTimeout = 5s;

}  // namespace

CancelForwarder::CancelForwarder(node::Node& node, const SessionRegistry& registry)
    : node_(node), registry_(registry) {
  node.router->add_async_handler<proto::CancelQueryRequest>(
      [this](const proto::CancelQueryRequest& request) { return cancel_local_query(request.cancel_key()); });
}

Task<> CancelForwarder::cancel_query(uint64_t cancel_key) {
  if (registry_.find_location(cancel_key)) {
    (co_await cancel_local_query(cancel_key)).IgnoreError();
    co_return;
  }
  proto::CancelQueryRequest request;
  request.set_cancel_key(cancel_key);
  std::vector<Task<StatusOr<proto::Empty>>> calls;
  for (const catalog::NodePtr& proxy : node_.catalog->list_nodes("proxy")) {
    if (proxy->node().id() == node_.get_id()) continue;
    calls.push_back(node_.client->call<proto::Empty>(proxy->node().address(), request, kCancelTimeout));
  }
  co_await await_all(std::move(calls));
}

Task<StatusOr<proto::Empty>> CancelForwarder::cancel_local_query(uint64_t cancel_key) {
  if (const auto location = registry_.find_location(cancel_key))
    location->loop->cancel_request(location->connection_id);
  co_return proto::Empty();
}

}  // namespace baton::proxy
