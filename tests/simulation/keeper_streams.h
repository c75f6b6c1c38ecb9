#pragma once

#include "simulation/world.h"

namespace baton::simulation {

using google::protobuf::Message;

/// An ordered connection from a process to a keeper. A lost message resets it. Requests that are in flight
/// when the client closes it or ends still arrive, possibly after those of a later connection.
class Stream : public std::enable_shared_from_this<Stream> {
 public:
  using Request = std::function<void(Keeper&, keeper::ConnectionId)>;

  Stream(Process& client, SimulatedHost& host, SimulatedHost::MessageHandler handle_message,
         std::function<void()> handle_close);

  /// Requires that the keeper is running.
  void open();
  /// No handler runs afterwards.
  void close();
  void send_request(Request request);
  void send_watch(const proto::WatchLogsRequest& request);
  void send_ping(const proto::Ping& ping);
  /// Called in the keeper's process; runs `action` in the client's.
  void send_response(std::function<void()> action);

 private:
  Duration get_delay(size_t source, size_t destination, TimePoint& last_arrival_time);
  void send_to_host(std::function<void()> action);
  void send_to_client(std::function<void()> action);
  /// Discards every later message in both directions.
  void reset();
  void report_close();

  World& world_;
  Process& client_;
  SimulatedHost& host_;
  SimulatedHost::MessageHandler handle_message_;
  std::function<void()> handle_close_;
  keeper::ConnectionId id_ = 0;
  TimePoint request_arrival_time_;
  TimePoint response_arrival_time_;
  /// When the first request left that nothing has followed from the keeper.
  std::optional<TimePoint> unanswered_time_;
  bool is_closed_ = false;
  bool is_reset_ = false;
};

/// Keeps one stream open to each keeper that the subclass needs.
class KeeperStreams {
 public:
  explicit KeeperStreams(Process& process) : process_(process) {}
  KeeperStreams(const KeeperStreams&) = delete;
  virtual ~KeeperStreams() = default;

  /// Returns the open stream. Without one it returns null and has one opened.
  Stream* request_stream(const std::string& keeper_id);
  /// Pings every keeper, so that a dead stream reaches its timeout, and closes streams that are not needed.
  void probe_streams();
  /// No handler runs afterwards.
  void close_streams();

 protected:
  virtual bool is_keeper_needed(const std::string& keeper_id) = 0;
  virtual void handle_connect(const std::string& keeper_id) = 0;
  virtual void handle_message(const std::string& keeper_id, const Message& message) = 0;
  virtual void handle_disconnect(const std::string& keeper_id) = 0;

 private:
  void connect_keeper(const std::string& keeper_id);
  void reconnect_keeper(const std::string& keeper_id);

  Process& process_;
  /// Null between connections.
  std::map<std::string, std::shared_ptr<Stream>> streams_;
  bool is_closed_ = false;
};

}  // namespace baton::simulation
