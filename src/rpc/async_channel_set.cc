#include "rpc/async_channel_set.h"

#include <fcntl.h>

#include "common/address.h"
#include "rpc/connection.h"

namespace baton::rpc {
namespace {

/// Bounds the delay with which a receive timeout is noticed.
constexpr Duration kMaxIterationInterval = 250ms;
constexpr Duration kResolveInterval = 500ms;

}  // namespace

AsyncChannelSet::AsyncChannelSet(const Executor& executor, ChannelSet::Listener* listener,
                                 Credential credential, Duration receive_timeout)
    : listener_(listener),
      channels_(
          this, [credential = std::move(credential)] { return credential; }, receive_timeout),
      descriptor_(executor, fcntl(channels_.get_descriptor(), F_DUPFD_CLOEXEC, 0)),
      scheduled_(executor) {}

std::shared_ptr<AsyncChannelSet> AsyncChannelSet::start(const Executor& executor,
                                                        ChannelSet::Listener* listener, Credential credential,
                                                        Duration receive_timeout) {
  auto self = std::make_shared<AsyncChannelSet>(executor, listener, std::move(credential), receive_timeout);
  spawn(executor, run_loop(self));
  return self;
}

void AsyncChannelSet::stop(Duration close_delay) {
  listener_ = nullptr;
  close_time_ = Clock::now() + close_delay;
  schedule_iteration();
}

void AsyncChannelSet::set_node(size_t index, const proto::NodeAddress* node) {
  if (index >= peers_.size()) peers_.resize(index + 1);
  if (node == nullptr) node = &proto::NodeAddress::default_instance();
  Peer& peer = peers_[index];
  if (peer.node.address() == node->address()) return;
  peer = {.node = *node, .has_changed = true};
  schedule_iteration();
}

Channel* AsyncChannelSet::find_channel(size_t index) {
  Channel* channel = channels_.find_channel(index);
  if (channel != nullptr) schedule_iteration();
  return channel;
}

void AsyncChannelSet::schedule_iteration() {
  if (!std::exchange(is_scheduled_, true)) scheduled_.notify_all();
}

Task<> AsyncChannelSet::run_loop(std::shared_ptr<AsyncChannelSet> self) {
  for (TimePoint now = Clock::now(); now < self->close_time_; now = Clock::now()) {
    self->channels_.poll(Duration::zero());
    self->is_scheduled_ = false;
    self->update_peers(now);
    const TimePoint connect_time = self->channels_.connect_nodes(now);
    if (!self->channels_.flush_all()) self->schedule_iteration();
    self->watch_descriptor();
    co_await self->scheduled_.wait(
        self->is_scheduled_ ? now : std::min({connect_time, now + kMaxIterationInterval, self->close_time_}));
  }
  for (size_t index = 0; index < self->peers_.size(); ++index) self->channels_.set_node(index, nullptr);
}

void AsyncChannelSet::watch_descriptor() {
  if (std::exchange(is_descriptor_watched_, true)) return;
  descriptor_.async_wait(asio::posix::descriptor_base::wait_read,
                         [weak_self = weak_from_this()](const boost::system::error_code&) {
                           if (const auto self = weak_self.lock()) {
                             self->is_descriptor_watched_ = false;
                             self->schedule_iteration();
                           }
                         });
}

void AsyncChannelSet::update_peers(TimePoint now) {
  // ChannelSet::set_node calls the listener, which can resize peers_.
  for (size_t index = 0; index < peers_.size(); ++index) {
    if (std::exchange(peers_[index].has_changed, false)) channels_.set_node(index, nullptr);
    Peer& peer = peers_[index];
    if (peer.has_changed || peer.node.address().empty() || now < peer.resolve_time ||
        channels_.is_reachable(index)) {
      continue;
    }
    peer.resolve_time = TimePoint::max();
    spawn(descriptor_.get_executor(), resolve_peer(shared_from_this(), index));
  }
}

Task<> AsyncChannelSet::resolve_peer(std::shared_ptr<AsyncChannelSet> self, size_t index) {
  proto::NodeAddress node = self->peers_[index].node;
  const auto endpoint = co_await resolve_address(node.address());
  Peer& peer = self->peers_[index];
  if (peer.has_changed || peer.node.address() != node.address()) co_return;
  peer.resolve_time = Clock::now() + kResolveInterval;
  if (!endpoint.ok()) co_return self->report_reachability(node, endpoint.status());
  node.set_address(to_string(HostPort{endpoint->address().to_string(), endpoint->port()}));
  self->channels_.set_node(index, &node);
  self->schedule_iteration();
}

void AsyncChannelSet::handle_connect(size_t index) {
  if (listener_ != nullptr) listener_->handle_connect(index);
}

void AsyncChannelSet::handle_disconnect(size_t index) {
  if (listener_ != nullptr) listener_->handle_disconnect(index);
}

Status AsyncChannelSet::handle_frame(size_t index, const Frame& frame, TimePoint now) {
  return listener_ != nullptr ? listener_->handle_frame(index, frame, now) : OkStatus();
}

void AsyncChannelSet::report_reachability(const proto::NodeAddress& node, const Status& status) {
  if (listener_ != nullptr) listener_->report_reachability(node, status);
}

}  // namespace baton::rpc
