#include "proxy/routing/link_pool.h"

#include "common/crypto.h"
#include "link/client/async_link.h"
#include "proxy/relay/relay_loop.h"

namespace baton::proxy {
namespace {

/// Detects a vanished compute machine within 5 s.
constexpr int kKeepaliveIdleSeconds = 2;

proto::link::Hello make_hello() {
  proto::link::Hello hello;
  hello.set_link_id(generate_random_id());
  return hello;
}

/// No other process has the token, so a link proves the identity of `compute`, whoever listens at its
/// address.
Task<StatusOr<link::Greeting>> greet_compute(const rpc::ClusterSecret& secret, const ComputeAddress& compute,
                                             proto::link::Hello hello, Deadline deadline) {
  return link::greet_compute(compute.address,
                             secret.get_proxy_token(compute.timeline, compute.term, compute.replica_nonce),
                             std::move(hello), std::move(deadline));
}

}  // namespace

LinkPtr LinkPool::find_link(RelayLoop* loop, const ComputeAddress& compute) const {
  const auto entry = links_.find({loop, compute});
  return entry != links_.end() && entry->second->is_open ? entry->second : nullptr;
}

Task<StatusOr<LinkPtr>> LinkPool::get_link(RelayLoop* loop, catalog::TenantPtr tenant, ComputeAddress compute,
                                           Deadline deadline) {
  if (LinkPtr link = find_link(loop, compute)) co_return link;
  const Key key(loop, std::move(compute));
  const auto [entry, is_new] = attempts_.try_emplace(key, std::make_shared<Attempt>(node_.executor));
  const std::shared_ptr<Attempt> attempt = entry->second;
  if (is_new) {
    attempt->result = co_await open_link(key, std::move(tenant), deadline);
    attempts_.erase(key);
    attempt->finished.notify_all();
  }
  if (!co_await attempt->finished.wait_until([&] { return attempt->result.has_value(); }, deadline.time))
    co_return absl::DeadlineExceededError("the peer did not respond in time");
  co_return *attempt->result;
}

Task<StatusOr<LinkPtr>> LinkPool::open_link(Key key, catalog::TenantPtr tenant, Deadline deadline) {
  const auto& [loop, compute] = key;
  const proto::link::Hello hello = make_hello();
  CO_ASSIGN_OR_RETURN(link::Greeting greeting,
                      co_await greet_compute(node_.secret, compute, hello, deadline));
  enable_keepalive(greeting.connection.get_descriptor(), kKeepaliveIdleSeconds);
  const auto link = std::make_shared<LinkHandle>(hello.link_id(), loop, std::move(tenant), compute);
  link->loop->add_link(link, std::move(greeting.connection));
  co_return links_[key] = link;
}

Task<StatusOr<proto::link::HelloReply>> LinkPool::retire_link(LinkPtr link, Deadline deadline) {
  proto::link::Hello hello = make_hello();
  hello.add_retired_link_ids(link->id);
  hello.set_accepts_remaining_sessions(link->is_handed_over);
  CO_ASSIGN_OR_RETURN(const link::Greeting greeting,
                      co_await greet_compute(node_.secret, link->compute, hello, deadline));
  co_return greeting.reply;
}

Task<Status> LinkPool::probe_gateway(ComputeAddress compute, Deadline deadline) {
  const Status status = (co_await greet_compute(node_.secret, compute, make_hello(), deadline)).status();
  co_return absl::IsFailedPrecondition(status) ? OkStatus() : status;
}

std::vector<LinkPtr> LinkPool::list_open_links() {
  std::erase_if(links_, [](const auto& entry) { return !entry.second->is_open; });
  std::vector<LinkPtr> links;
  links.reserve(links_.size());
  for (const auto& [key, link] : links_) links.push_back(link);
  return links;
}

}  // namespace baton::proxy
