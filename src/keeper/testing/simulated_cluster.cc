#include "keeper/testing/simulated_cluster.h"

namespace baton::keeper {

SimulatedHost::SimulatedHost(SimulatedCluster& cluster, size_t machine_index)
    : SimulatedProcess(cluster, machine_index),
      options{.keeper_id = fmt::format("keeper-{}", machine_index),
              .segment_bytes = 256 * kKiB,
              .unsummarized_segment_count = 1,
              .disk_headroom_bytes = 0,
              .cache_bytes = 512 * kKiB,
              .upload_bytes = 256 * kKiB,
              .max_blocking_lag_bytes = kMiB} {}

void SimulatedHost::start() {
  kill();
  fatal_error = OkStatus();
  storage.should_fail_next_sync = false;
  keeper_ = std::make_unique<Keeper>(options, *this);
  const Status status = keeper_->start();
  BATON_CHECK(status.ok(), "{}", status);
  run_tick();
}

void SimulatedHost::kill() {
  end_process();
  keeper_.reset();
  queued_writes_.clear();
  last_write_finish_time_ = {};
  connections_.clear();
  etcd_session_ = {};
  for (const auto& [connection, stream] : std::exchange(streams_, {})) stream.handle_process_end();
}

void SimulatedHost::cut_power() {
  if (is_writing()) {
    storage.should_fail_next_sync = true;
    queued_writes_.front().work();
  }
  kill();
  local_markers.clear();
  storage.lose_power(cluster_.random);
}

void SimulatedHost::stop_cleanly() {
  auto is_stopped = std::make_shared<bool>(false);
  keeper_->stop([is_stopped] { *is_stopped = true; });
  std::ignore = cluster_.run_until([&] { return *is_stopped; }, 1s);
  kill();
}

void SimulatedHost::wipe() {
  kill();
  storage = MemoryStorage();
}

void SimulatedHost::set_isolated(bool is_isolated) {
  is_isolated_ = is_isolated;
  while (is_isolated && !connections_.empty()) disconnect(connections_.begin()->first);
}

ConnectionId SimulatedHost::connect(MessageHandler handle_message) {
  ++last_connection_id_;
  if (is_reachable()) connections_.emplace(last_connection_id_, std::move(handle_message));
  return last_connection_id_;
}

void SimulatedHost::disconnect(ConnectionId connection) {
  if (connections_.erase(connection) == 0) return;
  schedule(SimulatedNetwork::kLatency, [this, connection] { keeper_->handle_disconnect(connection); });
}

void SimulatedHost::deliver(std::function<void(Keeper&)> action) {
  if (!is_reachable()) return;
  schedule(SimulatedNetwork::kLatency, [this, action = std::move(action)] { action(*keeper_); });
}

void SimulatedHost::send(std::function<void()> action) {
  if (is_reachable()) cluster_.schedule(SimulatedNetwork::kLatency, std::move(action));
}

ConnectionId SimulatedHost::accept_stream(StreamHandlers handlers) {
  streams_.emplace(++last_connection_id_, std::move(handlers));
  return last_connection_id_;
}

void SimulatedHost::close_stream(ConnectionId connection) {
  if (streams_.erase(connection) > 0) keeper_->handle_disconnect(connection);
}

TimePoint SimulatedHost::get_time() { return cluster_.get_time(); }

uint64_t SimulatedHost::generate_random_id() { return cluster_.random() | 1; }

std::shared_ptr<object_store::ObjectStore> SimulatedHost::get_object_store() { return cluster_.object_store; }

void SimulatedHost::start_work(WorkKind kind, std::function<void()> work, std::function<void()> finish) {
  if (kind == WorkKind::kJournalWrite) {
    queued_writes_.push_back({std::move(work), std::move(finish)});
    if (queued_writes_.size() == 1) start_next_write();
    return;
  }
  const bool is_remote = kind == WorkKind::kUpload || kind == WorkKind::kArchiveRead;
  const Duration latency = is_remote ? Duration(10ms) : Duration(500us);
  // The control plane has one thread, so its requests do not overtake each other.
  const Duration jitter(kind == WorkKind::kControlPlane ? 0 : cluster_.random() % latency.count());
  schedule((latency + jitter) / 2, [=, this] {
    work();
    schedule(latency / 4, finish);
  });
}

void SimulatedHost::start_next_write() {
  const Duration latency = sync_latency;
  schedule((latency + Duration(cluster_.random() % latency.count())) / 2, [this, latency] {
    const QueuedWrite write = std::move(queued_writes_.front());
    queued_writes_.pop_front();
    write.work();
    last_write_finish_time_ = std::max(last_write_finish_time_, get_time() + latency / 4);
    schedule(last_write_finish_time_ - get_time(), write.finish);
    if (is_writing()) start_next_write();
  });
}

void SimulatedHost::send_notification(ConnectionId connection, const google::protobuf::Message& message) {
  if (const auto stream = streams_.find(connection); stream != streams_.end())
    return stream->second.send_message(message);
  const std::shared_ptr<google::protobuf::Message> copy(message.New());
  copy->CopyFrom(message);
  send([this, connection, copy] {
    if (!is_connected(connection)) return;
    // The handler can close its own connection.
    const MessageHandler handle_message = connections_[connection];
    handle_message(*copy);
  });
}

void SimulatedHost::poll_peer(const proto::NodeAddress& peer, proto::PollPeerRequest request,
                              Duration timeout, ReplyHandler<proto::PollPeerReply> handler) {
  ++sent_message_count;
  cluster_.find_host(peer.id()).call_from<proto::PollPeerReply>(
      *this, timeout, [handler](const auto& reply, std::string_view) { handler(reply); },
      [request](Keeper& keeper, const auto& send_reply) {
        keeper.handle_poll_peer(request, [send_reply](const auto& reply) { send_reply(reply, {}); });
      });
}

void SimulatedHost::fetch_wal(const proto::NodeAddress& peer, proto::FetchWalRequest request,
                              Duration timeout, PayloadReplyHandler<proto::FetchWalReply> handler) {
  ++sent_message_count;
  cluster_.find_host(peer.id()).call_from<proto::FetchWalReply>(
      *this, timeout, std::move(handler),
      [request](Keeper& keeper, const auto& send_reply) { keeper.handle_fetch_wal(request, send_reply); });
}

void SimulatedHost::send_upload_progress(const proto::NodeAddress& peer, proto::UploadProgress progress) {
  ++sent_message_count;
  SimulatedHost& host = cluster_.find_host(peer.id());
  if (host.is_running())
    transmit(*this, host, [&host, progress] { host.keeper_->handle_upload_progress(progress); });
}

void SimulatedHost::report_fatal_error(const Status& error) {
  fatal_error = error;
  if (handle_fatal_error) schedule({}, handle_fatal_error);
}

void SimulatedHost::exit_as_superseded(const Status& /*evidence*/) {
  schedule({}, [this] { start(); });
}

StatusOr<proto::WitnessRecord> SimulatedHost::read_witness_record(const std::string& keeper_id) {
  RETURN_IF_ERROR(begin_control_plane_request());
  return cluster_.find_host(keeper_id).witness_record;
}

Status SimulatedHost::write_witness_record(const proto::WitnessRecord& record) {
  RETURN_IF_ERROR(begin_control_plane_request());
  witness_record = record;
  etcd_session_ = {cluster_.etcd_start_count + etcd_disconnect_count_, *record.markers().rbegin()};
  return OkStatus();
}

std::optional<proto::DiskMarker> SimulatedHost::read_local_marker(uint64_t disk_id) {
  const auto marker = local_markers.find(disk_id);
  return marker == local_markers.end() ? std::nullopt : std::optional(marker->second);
}

StatusOr<std::vector<proto::TenantRecord>> SimulatedHost::list_tenants() {
  RETURN_IF_ERROR(begin_control_plane_request());
  std::vector<proto::TenantRecord> tenants;
  tenants.reserve(cluster_.catalog.size());
  for (const auto& [timeline, tenant] : cluster_.catalog) tenants.push_back(tenant);
  return tenants;
}

void SimulatedHost::transmit(const SimulatedProcess& source, SimulatedProcess& destination,
                             const std::function<void()>& action) {
  SimulatedNetwork& network = cluster_.network;
  if (source.is_isolated() || destination.is_isolated() || network.sample_loss()) return;
  for (int count = network.sample_duplication() ? 2 : 1; count > 0; --count) {
    destination.schedule(
        network.sample_delay(source.get_machine_index(), destination.get_machine_index(), get_time()),
        action);
  }
}

void SimulatedHost::run_tick() {
  keeper_->tick();
  schedule(kTickInterval, [this] { run_tick(); });
}

Status SimulatedHost::begin_control_plane_request() {
  ++sent_message_count;
  if (!cluster_.has_control_plane_outage && !has_witness_outage && !is_isolated_) return OkStatus();
  ++etcd_disconnect_count_;
  return make_error(StatusCode::kUnavailable, "injected control plane outage");
}

SimulatedCluster::SimulatedCluster(size_t host_count, uint64_t seed) : random(seed) {
  for (size_t index = 0; index < host_count; ++index) hosts.emplace_back(*this, index);
}

void SimulatedCluster::schedule(Duration delay, std::function<void()> action) {
  events_.emplace(now_ + delay, std::move(action));
}

void SimulatedCluster::run_for(Duration duration) {
  std::ignore = run_until([] { return false; }, duration);
}

bool SimulatedCluster::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!predicate()) {
    if (events_.empty() || events_.begin()->first > deadline) {
      now_ = std::max(now_, deadline);
      return false;
    }
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  return true;
}

SimulatedHost& SimulatedCluster::find_host(const std::string& keeper_id) {
  const auto host = std::ranges::find(hosts, keeper_id, &SimulatedHost::get_id);
  BATON_CHECK(host != hosts.end(), "keeper_id={}", keeper_id);
  return *host;
}

}  // namespace baton::keeper
