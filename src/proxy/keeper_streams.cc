#include "proxy/keeper_streams.h"

#include <spdlog/spdlog.h>

namespace baton::proxy {
namespace {

constexpr int kMaxUnansweredProbeCount = 30;
/// An unused stream stays open for a while, because short sessions would otherwise keep reopening it.
constexpr int kMaxUnusedProbeCount = 100;

}  // namespace

KeeperStreams::KeeperStreams(Poller& poller, const TimePoint& now, rpc::Credential credential,
                             ProgressHandler handle_progress)
    : poller_(poller),
      now_(now),
      credential_(std::move(credential)),
      handle_progress_(std::move(handle_progress)) {}

void KeeperStreams::send_watch(const std::string& keeper_id, const proto::WatchLogsRequest& request) {
  const auto [entry, is_new] = streams_.try_emplace(keeper_id);
  Stream& stream = entry->second;
  if (is_new) {
    stream.owner = this;
    stream.keeper_id = keeper_id;
    new_streams_.push_back(&stream);
  } else if (stream.channel) {
    stream.channel->queue_notification(request);
    unflushed_streams_.push_back(&stream);
  }
}

void KeeperStreams::send_ping(const std::string& keeper_id, const proto::Ping& ping) {
  Stream& stream = streams_.at(keeper_id);
  stream.channel->queue_notification(ping);
  unflushed_streams_.push_back(&stream);
  ++unreported_ping_count_;
}

TimePoint KeeperStreams::flush() {
  for (Stream* stream : std::exchange(new_streams_, {})) open_stream(*stream);
  TimePoint next_time = term_check_.poll(now_);
  while (!unflushed_streams_.empty()) {
    Stream& stream = *unflushed_streams_.back();
    unflushed_streams_.pop_back();
    if (const Status status = flush_stream(stream); !status.ok()) {
      close_stream(stream, status);
      next_time = now_;
    }
  }
  return next_time;
}

Status KeeperStreams::flush_stream(Stream& stream) {
  if (!stream.channel) return OkStatus();
  RETURN_IF_ERROR(stream.channel->flush());
  const uint32_t events = stream.channel->has_pending_output() ? EPOLLIN | EPOLLOUT : EPOLLIN;
  if (std::exchange(stream.events, events) == events) return OkStatus();
  return poller_.modify_descriptor(stream.channel->get_descriptor(), events, stream);
}

void KeeperStreams::probe_keepers() {
  // Empties the lists that point to streams.
  flush();
  for (auto entry = streams_.begin(); entry != streams_.end();) {
    Stream& stream = entry->second;
    const bool is_used = term_check_.get_watch_table().find_keeper(stream.keeper_id) != nullptr;
    stream.unused_probe_count = is_used ? 0 : stream.unused_probe_count + 1;
    if (stream.unused_probe_count > kMaxUnusedProbeCount) {
      close_stream(stream, absl::CancelledError("no session needs the keeper"));
      entry = streams_.erase(entry);
      continue;
    }
    if (++stream.unanswered_probe_count > kMaxUnansweredProbeCount) {
      close_stream(stream, absl::DeadlineExceededError("the keeper does not answer pings"));
    }
    if (!stream.channel) open_stream(stream);
    ++entry;
  }
  term_check_.ping_all_keepers(now_);
  position_counter_.Increment(static_cast<double>(std::exchange(unreported_position_count_, 0)));
  ping_counter_.Increment(static_cast<double>(std::exchange(unreported_ping_count_, 0)));
}

void KeeperStreams::open_stream(Stream& stream) {
  const auto* keeper = term_check_.get_watch_table().find_keeper(stream.keeper_id);
  if (keeper == nullptr) return;
  auto channel = rpc::Channel::connect(keeper->address, credential_);
  const Status status =
      channel.ok() ? poller_.add_descriptor(channel->get_descriptor(), EPOLLIN, stream) : channel.status();
  if (!status.ok()) {
    spdlog::debug("cannot open the term check stream to {}: {}", stream.keeper_id, status);
    return;
  }
  stream.channel.emplace(*std::move(channel));
  stream.events = EPOLLIN;
  stream.unanswered_probe_count = 0;
  term_check_.handle_connect(stream.keeper_id);
}

void KeeperStreams::close_stream(Stream& stream, const Status& reason) {
  if (!stream.channel) return;
  spdlog::debug("the term check stream to {} closed: {}", stream.keeper_id, reason);
  stream.channel.reset();
  term_check_.handle_disconnect(stream.keeper_id);
}

void KeeperStreams::handle_stream_events(Stream& stream, uint32_t events) {
  if (!stream.channel) return;
  if (const Status status = events == EPOLLOUT ? OkStatus() : receive_frames(stream); !status.ok()) {
    close_stream(stream, status);
  } else if ((events & EPOLLOUT) != 0 || stream.channel->has_pending_output()) {
    unflushed_streams_.push_back(&stream);
  }
}

Status KeeperStreams::receive_frames(Stream& stream) {
  RETURN_IF_ERROR(stream.channel->receive().status());
  while (true) {
    ASSIGN_OR_RETURN(const auto frame, stream.channel->read_frame());
    if (!frame) return OkStatus();
    stream.unanswered_probe_count = 0;
    if (frame->holds<proto::Pong>()) {
      proto::Pong pong;
      RETURN_IF_ERROR(frame->parse(pong));
      term_check_.handle_pong(stream.keeper_id, pong.id(), now_);
    } else if (frame->holds<proto::AppendAck>()) {
      proto::AppendAck position;
      RETURN_IF_ERROR(frame->parse(position));
      term_check_.handle_position(stream.keeper_id, position);
      ++unreported_position_count_;
    } else {
      proto::LogState state;
      RETURN_IF_ERROR(frame->parse(state));
      term_check_.handle_state(stream.keeper_id, state);
    }
  }
}

}  // namespace baton::proxy
