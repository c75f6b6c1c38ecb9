#include "rpc/channel_set.h"

#include <absl/time/time.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace baton::rpc {
namespace {

constexpr Duration kReconnectInterval = 100ms;
constexpr Duration kMaxPollTimeout = 1s;
constexpr size_t kMaxPendingOutputBytes = 1 * kMiB;
constexpr uint64_t kWakeSourceTag = UINT64_MAX;

}  // namespace

ChannelSet::ChannelSet(Listener* listener, std::function<Credential()> get_credential,
                       Duration receive_timeout)
    : listener_(listener),
      get_credential_(std::move(get_credential)),
      receive_timeout_(receive_timeout),
      epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  BATON_CHECK(epoll_.is_open(), "cannot create an epoll instance: {}", strerrordesc_np(errno));
}

void ChannelSet::set_node(size_t index, const proto::NodeAddress* node) {
  if (index >= peers_.size()) peers_.resize(index + 1);
  if (node == nullptr) node = &proto::NodeAddress::default_instance();
  Peer& peer = peers_[index];
  if (peer.node.address() == node->address()) return;
  if (peer.channel) close_connection(index, absl::CancelledError("the configuration changed"));
  peer = {.node = *node};
}

void ChannelSet::add_wake_source(int descriptor) {
  const Status status = watch_descriptor(EPOLL_CTL_ADD, descriptor, EPOLLIN | EPOLLET, kWakeSourceTag);
  BATON_CHECK(status.ok(), "{}", status);
}

Channel* ChannelSet::find_channel(size_t index) {
  return index < peers_.size() && peers_[index].channel ? &*peers_[index].channel : nullptr;
}

Channel* ChannelSet::find_writable_channel(size_t index) {
  Channel* channel = find_channel(index);
  return channel != nullptr && channel->get_pending_output_bytes() < kMaxPendingOutputBytes ? channel
                                                                                            : nullptr;
}

TimePoint ChannelSet::connect_nodes(TimePoint now) {
  TimePoint next_connect_time = TimePoint::max();
  for (size_t index = 0; index < peers_.size(); ++index) {
    const Peer& peer = peers_[index];
    if (peer.channel || peer.node.address().empty()) continue;
    if (now >= peer.connect_time) open_connection(index, now);
    if (!peer.channel) next_connect_time = std::min(next_connect_time, peer.connect_time);
  }
  return next_connect_time;
}

bool ChannelSet::flush_all() {
  bool is_ok = true;
  for (size_t index = 0; index < peers_.size(); ++index) {
    Peer& peer = peers_[index];
    if (!peer.channel || (peer.channel->get_pending_output_bytes() == 0 && !peer.is_watching_output))
      continue;
    Status status = peer.channel->flush();
    if (status.ok() && peer.channel->has_pending_output() != peer.is_watching_output) {
      peer.is_watching_output = !peer.is_watching_output;
      const uint32_t events = peer.is_watching_output ? EPOLLIN | EPOLLOUT : EPOLLIN;
      status = watch_descriptor(EPOLL_CTL_MOD, peer.channel->get_descriptor(), events, index);
    }
    if (!status.ok()) close_connection(index, status);
    is_ok &= status.ok();
  }
  return is_ok;
}

void ChannelSet::poll(Duration timeout) {
  const timespec wait_time = absl::ToTimespec(absl::FromChrono(std::clamp(timeout, {}, kMaxPollTimeout)));
  std::array<epoll_event, 32> events;
  const int event_count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &wait_time, nullptr);
  if (event_count < 0) return;
  const TimePoint now = Clock::now();
  const Duration elapsed = std::min(now - std::exchange(poll_time_, now), kMaxPollTimeout);
  for (Peer& peer : peers_) peer.silence_time += elapsed;
  for (const epoll_event& event : std::span(events).first(event_count)) {
    if (event.data.u64 == kWakeSourceTag || event.events == EPOLLOUT) continue;
    const size_t index = event.data.u64;
    if (const Status status = receive_frames(index, now); !status.ok()) close_connection(index, status);
  }
  for (size_t index = 0; index < peers_.size(); ++index) {
    if (peers_[index].channel && peers_[index].silence_time > receive_timeout_) {
      close_connection(index, absl::DeadlineExceededError("the peer does not answer"));
    }
  }
}

void ChannelSet::open_connection(size_t index, TimePoint now) {
  Peer& peer = peers_[index];
  peer.connect_time = now + kReconnectInterval;
  StatusOr<Channel> channel =
      Channel::connect(peer.node.address(), get_credential_(), {}, peer.address_index);
  const Status status = channel.ok()
                            ? watch_descriptor(EPOLL_CTL_ADD, channel->get_descriptor(), EPOLLIN, index)
                            : channel.status();
  if (!status.ok()) return close_connection(index, status);
  peer.channel = *std::move(channel);
  peer.is_watching_output = false;
  peer.silence_time = {};
  listener_->handle_connect(index);
}

void ChannelSet::close_connection(size_t index, const Status& reason) {
  Peer& peer = peers_[index];
  if (!std::exchange(peer.is_failure_reported, true)) listener_->report_reachability(peer.node, reason);
  peer.address_index = peer.channel && peer.channel->has_received_bytes() ? 0 : peer.address_index + 1;
  if (!peer.channel) return;
  peer.channel.reset();
  listener_->handle_disconnect(index);
}

Status ChannelSet::receive_frames(size_t index, TimePoint now) {
  Peer& peer = peers_[index];
  ASSIGN_OR_RETURN(const bool has_bytes, peer.channel->receive());
  if (has_bytes) peer.silence_time = {};
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<Frame> frame, peer.channel->read_frame());
    if (!frame) return OkStatus();
    RETURN_IF_ERROR(listener_->handle_frame(index, *frame, now));
    if (std::exchange(peer.is_failure_reported, false)) listener_->report_reachability(peer.node, OkStatus());
  }
}

Status ChannelSet::watch_descriptor(int operation, int descriptor, uint32_t events, uint64_t tag) {
  epoll_event event = {.events = events, .data = {.u64 = tag}};
  if (epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0) return OkStatus();
  return make_error(StatusCode::kUnavailable, "cannot watch descriptor {}: {}", descriptor,
                    strerrordesc_np(errno));
}

}  // namespace baton::rpc
