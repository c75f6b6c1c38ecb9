#include "proxy/service.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <algorithm>
#include <thread>

#include "catalog/parameters.h"
#include "common/address.h"
#include "protocol/proxy.pb.h"
#include "proxy/login/cancel_forwarder.h"
#include "proxy/login/client_handshake.h"
#include "proxy/login/client_login.h"
#include "proxy/relay/relay_loop.h"
#include "proxy/relay/replication_relay.h"
#include "rpc/server.h"

namespace baton::proxy {
namespace {

using asio::ip::tcp;

constexpr int kClientKeepaliveIdleSeconds = 60;
constexpr Duration kRefusalTimeout = 1s;
constexpr Duration kDrainPollInterval = 10ms;
constexpr Duration kDrainRequestPollInterval = 100ms;
constexpr char kDrainingMessage[] = "this proxy is draining: connect to another one";
constexpr char kStoppingMessage[] = "the proxy is shutting down";

/// Accepts clients and sets their connections up on the main event loop, then hands them to relay loops.
class ProxyService final : public node::Service {
 public:
  explicit ProxyService(Options options) : options_(std::move(options)) {}

  Status start(node::Node& node) override {
    if (!options_.tls_certificate_file.empty()) {
      ASSIGN_OR_RETURN(tls_context_, load_tls_context(options_.tls_certificate_file, options_.tls_key_file));
    }
    ASSIGN_OR_RETURN(*node.record.mutable_primary_address(), listen_for_clients(node, /*is_replica=*/false));
    ASSIGN_OR_RETURN(*node.record.mutable_replica_address(), listen_for_clients(node, /*is_replica=*/true));
    node_ = &node;
    primaries_.emplace(node);
    links_.emplace(node);
    partition_monitor_.emplace(node);
    spawn(node.executor, partition_monitor_->run());
    connector_.emplace(node, *primaries_, *links_, *partition_monitor_, options_.wait_limit);
    for (size_t index = 0; index < options_.relay_thread_count; ++index) {
      relay_loops_.push_back(
          std::make_unique<RelayLoop>(options_, node.secret.get_cluster_credential(), *connector_));
      std::thread([loop = relay_loops_.back().get()] {
        pthread_setname_np(pthread_self(), "relay");
        loop->run();
      }).detach();
    }
    balancer_.emplace(node.executor, relay_loops_, *links_, options_.max_relay_utilization);
    spawn(node.executor, balancer_->run());
    login_.emplace(node, options_, *primaries_, *connector_, *balancer_, *partition_monitor_);
    cancel_forwarder_.emplace(node, registry_);
    node.router->add_async_handler<proto::CountSessionsRequest>(
        [this](const auto&) { return count_sessions(); });
    node.catalog->add_tenant_listener([this](catalog::TenantPtr previous, catalog::TenantPtr current) {
      handle_tenant_change(previous, current);
    });
    spawn(node.executor, follow_drain_requests());
    return OkStatus();
  }

  [[nodiscard]] Status check_health() const override { return partition_monitor_->check_connectivity(); }

  [[nodiscard]] Status check_accepts_clients() const override {
    if (!is_stopping_ && !is_draining()) return OkStatus();
    // On this SQLSTATE, libpq tries the next host of its URL.
    return make_client_error(sqlstate::kCannotConnectNow, is_stopping_ ? kStoppingMessage : kDrainingMessage);
  }

  /// Clients that have several hosts in their URL move to another proxy between transactions.
  Task<> stop() override {
    is_stopping_ = true;
    for (const auto& listener : listeners_) listener->close();
    co_await drain_sessions(RelayLoop::DrainPhase::kIdleSessions, options_.drain_timeout);
    co_await drain_sessions(RelayLoop::DrainPhase::kAllSessions, kRefusalTimeout);
  }

 private:
  /// Runs on the catalog's thread.
  void handle_tenant_change(const catalog::TenantPtr& previous, const catalog::TenantPtr& current) {
    const auto abandon_timeline = [this](uint64_t timeline, const char* cause) {
      for (const auto& loop : relay_loops_) loop->abandon_timeline(TimelineId(timeline), cause);
    };
    if (current != nullptr) {
      for (const uint64_t timeline : current->former_timelines())
        abandon_timeline(timeline, "the tenant was recovered onto a new timeline");
    }
    if (previous != nullptr && current != nullptr &&
        current->keepers().generation() != previous->keepers().generation()) {
      for (const auto& loop : relay_loops_)
        loop->update_keepers(TimelineId(current->timeline()), current->keepers());
    }
    if (previous == nullptr || (current != nullptr && current->timeline() == previous->timeline())) return;
    asio::post(node_->executor,
               [this, previous] { connector_->forget_timeline(TimelineId(previous->timeline())); });
  }

  /// Returns the address that clients use.
  StatusOr<std::string> listen_for_clients(node::Node& node, bool is_replica) {
    const HostPort& bound = is_replica ? options_.replica_listen : options_.primary_listen;
    const std::string address = to_string(bound);
    ASSIGN_OR_RETURN(tcp::acceptor acceptor, rpc::open_listener(node.executor, address));
    const tcp::endpoint endpoint = acceptor.local_endpoint();
    const bool is_tls_required = options_.require_tls && !endpoint.address().is_loopback();
    if (is_tls_required && tls_context_ == nullptr) {
      return make_error(
          StatusCode::kFailedPrecondition,
          "cannot accept clients on {}, which is not a loopback address, without tls_certificate_file and "
          "tls_key_file: set them, or set require_tls=false",
          address);
    }
    listeners_.push_back(std::make_shared<tcp::acceptor>(std::move(acceptor)));
    spawn(node.executor,
          rpc::accept_sockets(listeners_.back(), {node.executor}, [this, is_replica](tcp::socket socket) {
            const Executor executor = socket.get_executor();
            spawn(executor, serve_client(std::move(socket), is_replica));
          }));
    return to_string(
        HostPort{endpoint.address().is_unspecified() ? node.advertised_host : bound.host, endpoint.port()});
  }

  Task<> serve_client(tcp::socket socket, bool is_replica) {
    boost::system::error_code ignored_error;
    const tcp::endpoint peer = socket.remote_endpoint(ignored_error);
    AsyncSocket client(socket.get_executor(), FileDescriptor(socket.release()), kClientKeepaliveIdleSeconds);
    const bool is_admitted = ++starting_count_ <= options_.max_starting_connections;
    const absl::Cleanup finish = [this] { --starting_count_; };
    const Status status =
        is_admitted ? co_await start_session(&client, is_replica, peer)
                    : make_limit_error("max_starting_connections", options_.max_starting_connections);
    const std::optional<std::string> code = get_sqlstate(status);
    if (!code) co_return;
    spdlog::debug("refused a client with {}: {}", *code, status);
    SessionRegistry::count_error(*code);
    const Deadline deadline{Clock::now() + (is_admitted ? kRefusalTimeout : 0s)};
    (co_await client.write_bytes(encode_error("FATAL", *code, std::string(status.message())), deadline))
        .IgnoreError();
    co_await client.close_gracefully(deadline);
  }

  Task<Status> start_session(AsyncSocket* client, bool is_replica, tcp::endpoint peer) {
    const TimePoint start_time = Clock::now();
    CO_ASSIGN_OR_RETURN(
        StartupPacket packet,
        co_await receive_startup_packet(client, tls_context_, {start_time + options_.startup_timeout}));
    if (packet.kind == StartupPacket::Kind::kCancel) {
      co_await cancel_forwarder_->cancel_query(packet.cancel_key);
      co_return OkStatus();
    }
    if (options_.require_tls && !peer.address().is_loopback() && !client->is_encrypted()) {
      co_return make_client_error(sqlstate::kInvalidAuthorization,
                                  "this proxy requires TLS: connect with sslmode=require");
    }
    CO_RETURN_IF_ERROR(check_accepts_clients());
    if (registry_.get_session_count() + held_count_ >= options_.max_connections) {
      co_return make_limit_error("max_connections", options_.max_connections);
    }
    const std::string tenant_name = packet.tenant;
    size_t& tenant_held_count = held_counts_[tenant_name];
    ++tenant_held_count;
    ++held_count_;
    const absl::Cleanup finish = [&] {
      --held_count_;
      if (--tenant_held_count == 0) held_counts_.erase(tenant_name);
    };
    // One unavailable tenant must not use up the other tenants' share.
    if (const size_t limit = options_.max_starting_connections / 2; tenant_held_count > limit) {
      co_return make_limit_error("waiting connections per tenant", limit);
    }
    CO_ASSIGN_OR_RETURN(ClientLogin::Result login,
                        co_await login_->log_in(client, std::move(packet), is_replica));
    if (!is_replica && requests_logical_replication(login.identity.packet)) {
      const catalog::TenantPtr tenant = node_->catalog->find_tenant(login.identity.route.tenant_name);
      if (tenant != nullptr && catalog::has_logical_wal(*tenant))
        co_return co_await start_replication(client, std::move(login));
    }
    login.identity.client_address = {peer.address().to_string(), peer.port()};
    login.destination.link->loop->add_connection(
        std::make_unique<ClientConnection>(client->release_transport(), std::move(login.identity), registry_),
        login.destination);
    setup_histogram_.Observe(to_seconds(Clock::now() - start_time));
    co_return OkStatus();
  }

  Task<Status> start_replication(AsyncSocket* client, ClientLogin::Result login) {
    const ComputeAddress compute = login.destination.link->compute;
    auto wal_sender = co_await start_wal_sender(compute, login.identity.packet.parameters, &node_->secret,
                                                {Clock::now() + options_.startup_timeout});
    if (!wal_sender.ok()) {
      co_return make_client_error(sqlstate::kCannotConnectNow,
                                  fmt::format("cannot start a WAL sender: {}", wal_sender.status()));
    }
    const auto should_close = [this, compute, tenant_name = login.identity.route.tenant_name] {
      return !check_accepts_clients().ok() || partition_monitor_->should_refuse_clients(tenant_name) ||
             primaries_->is_replaced(compute.timeline, compute.term);
    };
    spawn(node_->executor,
          relay_replication(client->release_transport(), *std::move(wal_sender), &registry_, should_close));
    co_return OkStatus();
  }

  Task<StatusOr<proto::SessionCount>> count_sessions() {
    CO_RETURN_IF_ERROR(
        co_await run_blocking(node_->blocking_executor, [this] { return node_->catalog->refresh(); }));
    proto::SessionCount count;
    count.set_session_count(registry_.get_session_count() + held_count_);
    co_return count;
  }

  static Status make_limit_error(std::string_view name, size_t limit) {
    return make_client_error(sqlstate::kTooManyConnections,
                             fmt::format("the proxy has reached its limit: {}={}", name, limit));
  }

  [[nodiscard]] bool is_draining() const {
    const catalog::NodePtr record = node_->catalog->find_node(node_->get_id());
    return record != nullptr && record->is_draining();
  }

  /// A pool never closes its idle connections, so a drain would not finish without this.
  Task<> follow_drain_requests() {
    using enum RelayLoop::DrainPhase;
    TimePoint deadline = Clock::now() + options_.drain_timeout;
    for (auto phase = kNone; !is_stopping_; co_await sleep_for(kDrainRequestPollInterval)) {
      auto next_phase = Clock::now() < deadline ? kUnusedSessions : kIdleSessions;
      if (!is_draining()) {
        next_phase = kNone;
        deadline = Clock::now() + options_.drain_timeout;
      }
      if (std::exchange(phase, next_phase) == next_phase) continue;
      for (const auto& loop : relay_loops_) loop->set_drain_phase(phase, kDrainingMessage);
    }
  }

  Task<> drain_sessions(RelayLoop::DrainPhase phase, Duration timeout) {
    for (const auto& loop : relay_loops_) loop->set_drain_phase(phase, kStoppingMessage);
    const TimePoint deadline = Clock::now() + timeout;
    while (registry_.get_session_count() > 0 && Clock::now() < deadline)
      co_await sleep_for(kDrainPollInterval);
  }

  const Options options_;
  node::Node* node_ = nullptr;
  TlsContext tls_context_;
  SessionRegistry registry_;
  std::optional<PrimaryLocator> primaries_;
  std::optional<LinkPool> links_;
  std::optional<PartitionMonitor> partition_monitor_;
  std::optional<ComputeConnector> connector_;
  std::optional<LoopBalancer> balancer_;
  std::optional<ClientLogin> login_;
  std::optional<CancelForwarder> cancel_forwarder_;
  std::vector<std::unique_ptr<RelayLoop>> relay_loops_;
  std::vector<std::shared_ptr<tcp::acceptor>> listeners_;
  bool is_stopping_ = false;
  /// Accepted connections that no relay loop has yet, and those among them that wait for a compute.
  size_t starting_count_ = 0;
  size_t held_count_ = 0;
  std::map<std::string, size_t> held_counts_;
  prometheus::Histogram& setup_histogram_ = metrics::get_latency_histogram(
      "baton_proxy_connection_setup_seconds", "Time from accepting a client until it is authenticated.");
};

}  // namespace

std::unique_ptr<node::Service> make_service(Settings& settings) {
  return std::make_unique<ProxyService>(read_options(settings));
}

}  // namespace baton::proxy
