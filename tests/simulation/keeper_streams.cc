#include "simulation/keeper_streams.h"

namespace baton::simulation {
namespace {

constexpr Duration kStreamTimeout = 3s;
constexpr Duration kReconnectDelay = 50ms;

}  // namespace

Stream::Stream(Process& client, SimulatedHost& host, SimulatedHost::MessageHandler handle_message,
               std::function<void()> handle_close)
    : world_(client.get_world()),
      client_(client),
      host_(host),
      handle_message_(std::move(handle_message)),
      handle_close_(std::move(handle_close)) {}

void Stream::open() {
  const auto send_message = [self = shared_from_this()](const Message& message) {
    const std::shared_ptr<Message> copy(message.New());
    copy->CopyFrom(message);
    self->send_response([stream = self.get(), copy] { stream->handle_message_(*copy); });
  };
  // After a power loss the client learns nothing until it sends again.
  const auto handle_process_end = [this] {
    if (world_.pick_event(2)) reset();
  };
  id_ = host_.accept_stream({send_message, handle_process_end});
}

void Stream::close() {
  if (!std::exchange(is_closed_, true)) send_to_host([this] { host_.close_stream(id_); });
}

void Stream::send_request(Request request) {
  const TimePoint now = world_.get_time();
  if (!unanswered_time_) unanswered_time_ = now;
  if (now >= *unanswered_time_ + kStreamTimeout) {
    client_.schedule({}, [self = shared_from_this()] { self->report_close(); });
  }
  if (!host_.has_stream(id_) || world_.network.sample_loss()) reset();
  if (is_reset_) return;
  send_to_host([this, request = std::move(request)] { request(host_.get_keeper(), id_); });
}

void Stream::send_watch(const proto::WatchLogsRequest& request) {
  send_request([request](Keeper& keeper, keeper::ConnectionId id) { keeper.handle_watch_logs(id, request); });
}

void Stream::send_ping(const proto::Ping& ping) {
  send_request([ping](Keeper& keeper, keeper::ConnectionId id) { keeper.handle_ping(id, ping); });
}

void Stream::send_response(std::function<void()> action) {
  if (!client_.is_running() || world_.network.sample_loss()) reset();
  if (!is_reset_) send_to_client(std::move(action));
}

Duration Stream::get_delay(size_t source, size_t destination, TimePoint& last_arrival_time) {
  const TimePoint now = world_.get_time();
  last_arrival_time =
      std::max<TimePoint>(last_arrival_time, now + world_.network.sample_delay(source, destination, now));
  return last_arrival_time - now;
}

void Stream::send_to_host(std::function<void()> action) {
  host_.schedule(get_delay(client_.get_machine_index(), host_.get_machine_index(), request_arrival_time_),
                 [self = shared_from_this(), action = std::move(action)] {
                   if (self->host_.has_stream(self->id_)) action();
                 });
}

void Stream::send_to_client(std::function<void()> action) {
  if (!client_.is_running()) return;
  client_.schedule(get_delay(host_.get_machine_index(), client_.get_machine_index(), response_arrival_time_),
                   [self = shared_from_this(), action = std::move(action)] {
                     self->unanswered_time_.reset();
                     if (!self->is_closed_) action();
                   });
}

void Stream::reset() {
  if (std::exchange(is_reset_, true)) return;
  send_to_host([this] { host_.close_stream(id_); });
  send_to_client([this] { report_close(); });
}

void Stream::report_close() {
  if (is_closed_) return;
  close();
  handle_close_();
}

Stream* KeeperStreams::request_stream(const std::string& keeper_id) {
  const auto [entry, is_new] = streams_.try_emplace(keeper_id);
  if (is_new) process_.schedule({}, [this, keeper_id] { connect_keeper(keeper_id); });
  return entry->second.get();
}

void KeeperStreams::probe_streams() {
  for (const auto& [keeper_id, stream] : streams_) {
    if (stream == nullptr) continue;
    is_keeper_needed(keeper_id) ? stream->send_ping({}) : reconnect_keeper(keeper_id);
  }
}

void KeeperStreams::close_streams() {
  is_closed_ = true;
  for (const auto& [keeper_id, stream] : std::exchange(streams_, {})) {
    if (stream != nullptr) stream->close();
  }
}

void KeeperStreams::connect_keeper(const std::string& keeper_id) {
  if (is_closed_ || !is_keeper_needed(keeper_id)) {
    streams_.erase(keeper_id);
    return;
  }
  SimulatedHost& host = process_.get_world().find_host(keeper_id);
  if (!host.is_running()) {
    return process_.schedule(kReconnectDelay, [this, keeper_id] { connect_keeper(keeper_id); });
  }
  const auto stream = std::make_shared<Stream>(
      process_, host, [this, keeper_id](const Message& message) { handle_message(keeper_id, message); },
      [this, keeper_id] { reconnect_keeper(keeper_id); });
  stream->open();
  streams_[keeper_id] = stream;
  handle_connect(keeper_id);
}

void KeeperStreams::reconnect_keeper(const std::string& keeper_id) {
  std::exchange(streams_.at(keeper_id), nullptr)->close();
  process_.schedule(kReconnectDelay, [this, keeper_id] { connect_keeper(keeper_id); });
  handle_disconnect(keeper_id);
}

}  // namespace baton::simulation
