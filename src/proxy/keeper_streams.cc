#include "proxy/keeper_streams.h"

#include <spdlog/spdlog.h>

namespace baton::proxy {
namespace {

constexpr Duration kKeeperTimeout = 3s;
/// An unused stream stays open for a while, because short sessions would otherwise keep reopening it.
constexpr Duration kUnusedTimeout = 10s;
/// In a large fleet, a probe of every keeper on every tick would outnumber the pings for requests.
constexpr Duration kProbeIntervalPerKeeper = 25ms;
constexpr Duration kMaxProbeInterval = kKeeperTimeout / 4;

}  // namespace

KeeperStreams::KeeperStreams(Poller& poller, const TimePoint& now, rpc::Credential credential,
                             ProgressHandler handle_progress)
    : now_(now),
      handle_progress_(std::move(handle_progress)),
      channels_(this, [credential = std::move(credential)] { return credential; }, kKeeperTimeout) {
  const Status status = poller.add_descriptor(channels_.get_descriptor(), EPOLLIN, *this);
  BATON_CHECK(status.ok(), "{}", status);
}

void KeeperStreams::send_watch(const std::string& keeper_id, const proto::WatchLogsRequest& request) {
  const auto [entry, is_new] = indexes_.try_emplace(keeper_id, streams_.size());
  if (is_new) streams_.push_back({.keeper_id = keeper_id});
  if (rpc::Channel* channel = channels_.find_channel(entry->second)) {
    channel->queue_notification(request);
  } else {
    has_new_keeper_ = true;
  }
}

void KeeperStreams::send_ping(const std::string& keeper_id, const proto::Ping& ping) {
  channels_.find_channel(indexes_.at(keeper_id))->queue_notification(ping);
  ++unreported_ping_count_;
}

TimePoint KeeperStreams::flush() {
  if (std::exchange(has_new_keeper_, false)) update_keepers();
  const TimePoint next_time = term_check_.poll(now_);
  return channels_.flush_all() ? next_time : now_;
}

void KeeperStreams::probe_keepers() {
  channels_.poll(Duration::zero());
  update_keepers();
  if (now_ >= next_probe_time_) {
    next_probe_time_ =
        now_ + std::min<Duration>(kProbeIntervalPerKeeper * std::ssize(streams_), kMaxProbeInterval);
    term_check_.ping_all_keepers(now_);
  }
  position_counter_.Increment(static_cast<double>(std::exchange(unreported_position_count_, 0)));
  ping_counter_.Increment(static_cast<double>(std::exchange(unreported_ping_count_, 0)));
}

void KeeperStreams::update_keepers() {
  for (size_t index = 0; index < streams_.size(); ++index) {
    Stream& stream = streams_[index];
    if (const auto* keeper = term_check_.get_watch_table().find_keeper(stream.keeper_id)) {
      proto::NodeAddress node;
      node.set_id(stream.keeper_id);
      node.set_address(keeper->address);
      channels_.set_node(index, &node);
      stream.use_time = now_;
    } else if (now_ >= stream.use_time + kUnusedTimeout) {
      channels_.set_node(index, nullptr);
    }
  }
  channels_.connect_nodes(now_);
}

Status KeeperStreams::handle_frame(size_t index, const rpc::Frame& frame, TimePoint now) {
  const std::string& keeper_id = streams_[index].keeper_id;
  if (frame.holds<proto::Pong>()) {
    proto::Pong pong;
    RETURN_IF_ERROR(frame.parse(pong));
    term_check_.handle_pong(keeper_id, pong.id(), now);
  } else if (frame.holds<proto::AppendAck>()) {
    proto::AppendAck position;
    RETURN_IF_ERROR(frame.parse(position));
    term_check_.handle_position(keeper_id, position);
    ++unreported_position_count_;
  } else {
    proto::LogState state;
    RETURN_IF_ERROR(frame.parse(state));
    term_check_.handle_state(keeper_id, state);
  }
  return OkStatus();
}

void KeeperStreams::report_reachability(const proto::NodeAddress& keeper, const Status& status) {
  spdlog::debug("the term check stream to {}: {}", keeper.id(), status);
}

}  // namespace baton::proxy
