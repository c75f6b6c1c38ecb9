#include "proxy/cancel_forwarder.h"

#include "protocol/proxy.pb.h"
#include "proxy/async_socket.h"
#include "proxy/startup_packet.h"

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
  if (registry_.find_compute(cancel_key)) {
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
  const std::optional<ComputeLocation> location = registry_.find_compute(cancel_key);
  if (!location) co_return proto::Empty();
  const Deadline deadline{Clock::now() + kCancelTimeout};
  CO_ASSIGN_OR_RETURN(
      AsyncSocket compute,
      co_await AsyncSocket::connect(location->address, location->timeline, &node_.secret, deadline));
  CO_RETURN_IF_ERROR(co_await compute.write_bytes(encode_cancel_request(cancel_key), deadline));
  // The compute closes after it has signalled the backend. Clients rely on that order to keep a late
  // signal from cancelling their next query.
  co_await compute.close_gracefully(deadline);
  co_return proto::Empty();
}

}  // namespace baton::proxy
