#pragma once

#include <deque>
#include <map>
#include <random>

#include "keeper/keeper.h"
#include "keeper/testing/memory_storage.h"
#include "keeper/testing/simulated_network.h"
#include "keeper/testing/simulated_process.h"
#include "object_store/memory_store.h"

namespace baton::keeper {

/// The machine of one keeper: its disk, its markers in memory and in etcd, and its process while that runs.
class SimulatedHost : public SimulatedProcess, public Environment, public ControlPlane, public LocalWitness {
 public:
  using MessageHandler = std::function<void(const google::protobuf::Message&)>;

  /// The keeper's end of a connection whose transport the client models. Both run in the keeper's process.
  struct StreamHandlers {
    MessageHandler send_message;
    std::function<void()> handle_process_end;
  };

  SimulatedHost(SimulatedCluster& cluster, size_t machine_index);

  void start();
  /// Ends the process at once; writes that were not synced remain.
  void kill();
  /// Ends the process in the middle of the write that it has started, tears that write and reboots.
  void cut_power();
  void stop_cleanly();
  void wipe();
  /// Messages to and from an isolated host are lost, and its connections break.
  void set_isolated(bool is_isolated);

  [[nodiscard]] bool is_running() const { return keeper_ != nullptr; }
  [[nodiscard]] bool is_writing() const { return !queued_writes_.empty(); }
  [[nodiscard]] bool is_reachable() const { return is_running() && !is_isolated_; }
  [[nodiscard]] Keeper& get_keeper() { return *keeper_; }
  [[nodiscard]] const std::string& get_id() const { return options.keeper_id; }

  /// Returns a connection whose notifications go to `handle_message`. It breaks with the next fault.
  ConnectionId connect(MessageHandler handle_message);
  [[nodiscard]] bool is_connected(ConnectionId connection) const { return connections_.contains(connection); }
  void disconnect(ConnectionId connection);
  /// Runs `action` in the process after one network latency, unless the message is lost.
  void deliver(std::function<void(Keeper&)> action);
  /// Runs `action` after one network latency, unless this host is unreachable now.
  void send(std::function<void()> action);

  /// Requires is_running.
  ConnectionId accept_stream(StreamHandlers handlers);
  [[nodiscard]] bool has_stream(ConnectionId connection) const { return streams_.contains(connection); }
  void close_stream(ConnectionId connection);
  /// Sends this keeper a request of `client` over the network. `handler` runs once, in `client`.
  template <class Reply>
  void call_from(SimulatedProcess& client, Duration timeout, PayloadReplyHandler<Reply> handler,
                 std::function<void(Keeper&, PayloadReplyHandler<Reply>)> handle_request);

  TimePoint get_time() override;
  uint64_t get_unix_time_us() override { return 0; }
  uint64_t generate_random_id() override;
  JournalStorage& get_storage() override { return storage; }
  LocalWitness& get_local_witness() override { return *this; }
  ControlPlane& get_control_plane() override { return *this; }
  EtcdSession get_etcd_session() override { return etcd_session_; }
  std::shared_ptr<object_store::ObjectStore> get_object_store() override;
  void defer(std::function<void()> action) override { schedule({}, std::move(action)); }
  void start_work(WorkKind kind, std::function<void()> work, std::function<void()> finish) override;
  void send_notification(ConnectionId connection, const google::protobuf::Message& message) override;
  void poll_peer(const proto::NodeAddress& peer, proto::PollPeerRequest request, Duration timeout,
                 ReplyHandler<proto::PollPeerReply> handler) override;
  void fetch_wal(const proto::NodeAddress& peer, proto::FetchWalRequest request, Duration timeout,
                 PayloadReplyHandler<proto::FetchWalReply> handler) override;
  void send_upload_progress(const proto::NodeAddress& peer, proto::UploadProgress progress) override;
  void report_fatal_error(const Status& error) override;
  /// Restarts the process, as a service manager does.
  void exit_as_superseded(const Status& evidence) override;

  StatusOr<proto::WitnessRecord> read_witness_record(const std::string& keeper_id) override;
  Status write_witness_record(const proto::WitnessRecord& record) override;
  StatusOr<std::vector<proto::TenantRecord>> list_tenants() override;

  std::optional<proto::DiskMarker> read_local_marker(uint64_t disk_id) override;
  void write_local_marker(const proto::DiskMarker& marker) override {
    local_markers[marker.disk_id()] = marker;
  }
  void remove_local_marker(uint64_t disk_id) override { local_markers.erase(disk_id); }

  Options options;
  MemoryStorage storage;
  Duration sync_latency = 200us;
  proto::WitnessRecord witness_record;
  /// By disk identifier.
  std::map<uint64_t, proto::DiskMarker> local_markers;
  bool has_witness_outage = false;
  Status fatal_error;
  /// Runs after report_fatal_error, if set.
  std::function<void()> handle_fatal_error;
  /// Requests and notifications to peers, and requests to the control plane.
  uint64_t sent_message_count = 0;

 private:
  struct QueuedWrite {
    std::function<void()> work;
    std::function<void()> finish;
  };

  /// Runs `action` in `destination` as often as the network delivers the message.
  void transmit(const SimulatedProcess& source, SimulatedProcess& destination,
                const std::function<void()>& action);
  void start_next_write();
  void run_tick();
  Status begin_control_plane_request();

  std::unique_ptr<Keeper> keeper_;
  /// The first one is running.
  std::deque<QueuedWrite> queued_writes_;
  TimePoint last_write_finish_time_;
  std::map<ConnectionId, MessageHandler> connections_;
  std::map<ConnectionId, StreamHandlers> streams_;
  ConnectionId last_connection_id_ = 0;
  EtcdSession etcd_session_;
  uint64_t etcd_disconnect_count_ = 0;
};

template <class Reply>
void SimulatedHost::call_from(SimulatedProcess& client, Duration timeout, PayloadReplyHandler<Reply> handler,
                              std::function<void(Keeper&, PayloadReplyHandler<Reply>)> handle_request) {
  auto pending_handler = std::make_shared<PayloadReplyHandler<Reply>>(std::move(handler));
  const auto finish = [pending_handler](const StatusOr<Reply>& reply, std::string_view payload) {
    if (*pending_handler) std::exchange(*pending_handler, nullptr)(reply, payload);
  };
  const bool is_refused = !is_running() && !client.is_isolated();
  client.schedule(is_refused ? Duration(1ms) : timeout, [this, finish, pending_handler] {
    if (*pending_handler) finish(make_error(StatusCode::kUnavailable, "{} did not answer", get_id()), {});
  });
  if (!is_running()) return;
  const auto send_reply = [this, &client, finish, process_number = client.get_process_number()](
                              const StatusOr<Reply>& reply, std::string_view payload) {
    if (process_number != client.get_process_number()) return;
    transmit(*this, client, [finish, reply, payload = std::string(payload)] { finish(reply, payload); });
  };
  transmit(client, *this, [this, handle_request, send_reply] { handle_request(*keeper_, send_reply); });
}

/// Production keepers on simulated machines, with a witness, a catalog and object storage, driven by one
/// event queue. The same seed gives the same run.
class SimulatedCluster {
 public:
  /// Hosts are named keeper-0, keeper-1 and so on, have small segments, and are not yet started.
  explicit SimulatedCluster(size_t host_count, uint64_t seed = 1);

  void schedule(Duration delay, std::function<void()> action);
  void run_for(Duration duration);
  /// Returns whether `predicate` became true within `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate, Duration timeout = 10s);
  [[nodiscard]] TimePoint get_time() const { return now_; }

  SimulatedHost& find_host(const std::string& keeper_id);

  /// Sends a request and runs the simulation until it is answered; DeadlineExceeded after 10 s.
  template <class Request, class Reply>
  StatusOr<Reply> call(size_t index, void (Keeper::*method)(const Request&, ReplyHandler<Reply>),
                       const Request& request) {
    auto result = std::make_shared<std::optional<StatusOr<Reply>>>();
    hosts[index].deliver(
        [=](Keeper& keeper) { (keeper.*method)(request, [=](const auto& reply) { *result = reply; }); });
    if (run_until([&] { return result->has_value(); })) return **result;
    return make_error(StatusCode::kDeadlineExceeded, "keeper {} did not answer", index);
  }

  std::deque<SimulatedHost> hosts;
  std::mt19937_64 random;
  SimulatedNetwork network{random};
  std::shared_ptr<object_store::MemoryStore> object_store = std::make_shared<object_store::MemoryStore>();
  std::map<TimelineId, proto::TenantRecord> catalog;
  bool has_control_plane_outage = false;
  /// Each start of etcd ends the keepers' sessions, which they notice only with their next marker.
  uint64_t etcd_start_count = 1;

 private:
  TimePoint now_ = TimePoint() + 1h;
  /// Events at the same time run in the order in which they were scheduled.
  std::multimap<TimePoint, std::function<void()>> events_;
};

}  // namespace baton::keeper
