#include "compute/log/keeper_connections.h"

#include <absl/time/time.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>

#include "compute/spec.h"

#include "compute/postgres_api.h"

namespace baton::compute {
namespace {

constexpr Duration kReconnectInterval = 100ms;
constexpr Duration kMaxPollTimeout = 1s;
constexpr size_t kMaxPendingOutputBytes = 1 * kMiB;
constexpr uint64_t kWakeSourceTag = UINT64_MAX;

}  // namespace

KeeperConnections::KeeperConnections(Listener* listener, Duration receive_timeout)
    : listener_(listener), receive_timeout_(receive_timeout), epoll_(epoll_create1(EPOLL_CLOEXEC)) {
  if (!epoll_.is_open()) ereport(FATAL, errmsg("cannot create an epoll instance: %m"));
}

void KeeperConnections::set_keeper(size_t index, const proto::NodeAddress* node) {
  if (index >= keepers_.size()) keepers_.resize(index + 1);
  if (node == nullptr) node = &proto::NodeAddress::default_instance();
  Keeper& keeper = keepers_[index];
  if (keeper.node.address() == node->address()) return;
  if (keeper.channel) close_connection(index, absl::CancelledError("the configuration changed"));
  keeper = {.node = *node};
}

void KeeperConnections::add_wake_source(int descriptor) {
  watch_descriptor(EPOLL_CTL_ADD, descriptor, EPOLLIN | EPOLLET, kWakeSourceTag);
}

rpc::Channel* KeeperConnections::find_writable_channel(size_t index) {
  std::optional<rpc::Channel>& channel = keepers_[index].channel;
  return channel && channel->get_pending_output_bytes() < kMaxPendingOutputBytes ? &*channel : nullptr;
}

TimePoint KeeperConnections::connect_keepers(TimePoint now) {
  TimePoint next_connect_time = TimePoint::max();
  for (size_t index = 0; index < keepers_.size(); ++index) {
    const Keeper& keeper = keepers_[index];
    if (keeper.channel || keeper.node.address().empty()) continue;
    if (now >= keeper.connect_time) open_connection(index, now);
    if (!keeper.channel) next_connect_time = std::min(next_connect_time, keeper.connect_time);
  }
  return next_connect_time;
}

void KeeperConnections::flush_all() {
  for (size_t index = 0; index < keepers_.size(); ++index) {
    Keeper& keeper = keepers_[index];
    if (!keeper.channel) continue;
    if (const Status status = keeper.channel->flush(); !status.ok()) {
      close_connection(index, status);
    } else if (keeper.channel->has_pending_output() != keeper.is_watching_output) {
      keeper.is_watching_output = !keeper.is_watching_output;
      const uint32_t events = keeper.is_watching_output ? EPOLLIN | EPOLLOUT : EPOLLIN;
      watch_descriptor(EPOLL_CTL_MOD, keeper.channel->get_descriptor(), events, index);
    }
  }
}

void KeeperConnections::poll(Duration timeout) {
  const timespec wait_time = absl::ToTimespec(absl::FromChrono(std::clamp(timeout, {}, kMaxPollTimeout)));
  std::array<epoll_event, 32> events;
  const int event_count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &wait_time, nullptr);
  if (event_count < 0) return;
  const TimePoint now = Clock::now();
  for (const epoll_event& event : std::span(events).first(event_count)) {
    if (event.data.u64 == kWakeSourceTag || event.events == EPOLLOUT) continue;
    const size_t index = event.data.u64;
    if (const Status status = receive_frames(index, now); !status.ok()) close_connection(index, status);
  }
  for (size_t index = 0; index < keepers_.size(); ++index) {
    if (keepers_[index].channel && now - keepers_[index].receive_time > receive_timeout_) {
      close_connection(index, absl::DeadlineExceededError("the keeper does not answer"));
    }
  }
}

void KeeperConnections::open_connection(size_t index, TimePoint now) {
  Keeper& keeper = keepers_[index];
  keeper.connect_time = now + kReconnectInterval;
  StatusOr<rpc::Channel> channel = rpc::Channel::connect(keeper.node.address(), get_credential());
  if (!channel.ok()) {
    close_connection(index, channel.status());
    return;
  }
  keeper.channel = *std::move(channel);
  keeper.is_watching_output = false;
  keeper.receive_time = now;
  watch_descriptor(EPOLL_CTL_ADD, keeper.channel->get_descriptor(), EPOLLIN, index);
  listener_->handle_connect(index);
}

void KeeperConnections::close_connection(size_t index, const Status& reason) {
  Keeper& keeper = keepers_[index];
  if (!std::exchange(keeper.is_failure_logged, true)) {
    ereport(LOG, errmsg("no connection to keeper %s at %s: %s", keeper.node.id().c_str(),
                        keeper.node.address().c_str(), std::string(reason.message()).c_str()));
  }
  if (!keeper.channel) return;
  keeper.channel.reset();
  listener_->handle_disconnect(index);
}

Status KeeperConnections::receive_frames(size_t index, TimePoint now) {
  Keeper& keeper = keepers_[index];
  ASSIGN_OR_RETURN(const bool has_bytes, keeper.channel->receive());
  if (has_bytes) keeper.receive_time = now;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<rpc::Frame> frame, keeper.channel->read_frame());
    if (!frame) return OkStatus();
    RETURN_IF_ERROR(listener_->handle_frame(index, *frame, now));
    if (std::exchange(keeper.is_failure_logged, false)) {
      ereport(LOG, errmsg("reconnected to keeper %s", keeper.node.id().c_str()));
    }
  }
}

void KeeperConnections::watch_descriptor(int operation, int descriptor, uint32_t events, uint64_t tag) {
  epoll_event event = {.events = events, .data = {.u64 = tag}};
  if (epoll_ctl(epoll_.get(), operation, descriptor, &event) != 0) {
    ereport(FATAL, errmsg("cannot watch descriptor %d: %m", descriptor));
  }
}

}  // namespace baton::compute
