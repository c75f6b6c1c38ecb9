#include "node/node.h"

#include <pthread.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <thread>

#include "common/file.h"
#include "common/name_cache.h"
#include "common/version.h"
#include "node/catalog_peers.h"
#include "node/http_endpoint.h"
#include "node/node_options.h"
#include "node/object_storage.h"
#include "node/registration.h"
#include "node/wait_list.h"
#include "protocol/echo.pb.h"
#include "rpc/server.h"

namespace baton::node {
namespace {

constexpr size_t kBlockingThreadCount = 8;
constexpr unsigned kStopTimeoutSeconds = 15;
constexpr Duration kEventSaveInterval = 1s;

void configure_process(const NodeOptions& options) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(options.id));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %n %l: %v", spdlog::pattern_time_type::utc);
  spdlog::set_level(spdlog::level::from_str(options.log_level));
  std::signal(SIGPIPE, SIG_IGN);
  umask(S_IRWXG | S_IRWXO);
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

Task<StatusOr<proto::EventList>> list_events(Node* node, proto::ListEventsRequest request) {
  co_return node->events->list_events(request);
}

Task<> save_events(Node* node) {
  for (bool has_failed = false;; co_await sleep_for(kEventSaveInterval)) {
    const Status status = co_await node->events->save_events(node->blocking_executor);
    if (!std::exchange(has_failed, !status.ok()) && !status.ok())
      spdlog::warn("cannot save events: {}", status);
  }
}

void add_common_handlers(Node& node, const Service& service) {
  const auto get_status = [&]() -> Task<StatusOr<proto::NodeStatus>> {
    proto::NodeStatus status;
    status.set_id(node.get_id());
    status.set_role(node.record.role());
    status.set_pid(getpid());
    status.set_time_us(get_unix_time_us());
    status.set_data_directory(node.data_directory);
    status.set_is_recovering(service.is_recovering());
    status.set_health_error(std::string(service.check_health().message()));
    status.set_secret_fingerprint(node.secret.get_fingerprint());
    status.set_is_catalog_stale(!node.catalog->is_current());
    co_return status;
  };
  node.router->add_async_handler<proto::GetNodeStatusRequest>(
      [&node, get_status](proto::GetNodeStatusRequest) {
        return asio::co_spawn(node.executor, get_status, asio::use_awaitable);
      });
  node.router->add_async_handler<proto::ListEventsRequest>([&node](proto::ListEventsRequest request) {
    return run_on(node.executor, list_events(&node, std::move(request)));
  });
  node.router->add_handler<proto::EchoRequest>(
      [](const rpc::Responder& responder, proto::EchoRequest&& request, auto) {
        proto::EchoReply reply;
        reply.mutable_padding()->resize(std::min<size_t>(request.reply_padding_bytes(), kMiB));
        responder.reply(reply);
      });
  node.router->add_handler<proto::GetCatalogRequest>([&node](const rpc::Responder& responder, auto&& request,
                                                             auto) {
    node.catalog->is_loaded()
        ? responder.reply(request.omits_records() ? node.catalog->get_header() : node.catalog->get_snapshot())
        : responder.fail(absl::UnavailableError("this node has no copy of the catalog yet"));
  });
}

/// Lets a node with an empty disk work while etcd is down.
Task<> load_catalog_from_peers(Node* node, std::vector<std::string> addresses) {
  while (true) {
    co_await sleep_for(300ms);
    if (node->catalog->is_loaded()) co_return;
    const auto snapshot = co_await fetch_cached_catalog(node->client.get(), addresses, 1s);
    if (snapshot.ok()) node->catalog->adopt_snapshot(*snapshot);
  }
}

Task<> stop_on_signal(std::shared_ptr<asio::signal_set> signals, Node* node, Service* service) {
  const int signal_number = co_await signals->async_wait(asio::use_awaitable);
  spdlog::info("stopping on signal {}", signal_number);
  extend_stop_timeout();
  co_await service->stop();
  // The thread pool may be waiting for etcd.
  (co_await node->events->save_events(node->executor)).IgnoreError();
  _exit(0);
}

}  // namespace

void extend_stop_timeout() { alarm(kStopTimeoutSeconds); }

std::vector<Executor> start_event_loops(const std::string& thread_name, size_t count) {
  std::vector<Executor> executors;
  for (size_t index = 0; index < count; ++index) {
    auto context = std::make_shared<asio::io_context>(1);
    executors.emplace_back(context->get_executor());
    std::thread([context, name = thread_name.substr(0, 15)] {
      pthread_setname_np(pthread_self(), name.c_str());
      const auto work = asio::make_work_guard(*context);
      context->run();
    }).detach();
  }
  return executors;
}

Status check_settings(const std::string& role, ServiceFactory make_service, Settings settings) {
  read_node_options(role, settings);
  make_service(settings);
  return settings.validate();
}

Status run_node(const std::string& role, ServiceFactory make_service, Settings settings) {
  const NodeOptions options = read_node_options(role, settings);
  // Threads may use these until the process exits, so none is ever destroyed.
  static Service* const service = make_service(settings).release();
  RETURN_IF_ERROR(settings.validate());
  ASSIGN_OR_RETURN(auto secret, rpc::ClusterSecret::load(options.secret_file));
  static auto* const context = new asio::io_context(1);
  static auto* const blocking_pool = new asio::thread_pool(kBlockingThreadCount);
  static auto* const node = new Node{.data_directory = std::filesystem::absolute(options.data_directory),
                                     .advertised_host = options.advertised_host,
                                     .secret = std::move(secret),
                                     .executor = context->get_executor(),
                                     .connection_executors = {context->get_executor()},
                                     .blocking_executor = blocking_pool->get_executor(),
                                     .router = std::make_shared<rpc::Router>()};

  configure_process(options);
  ASSIGN_OR_RETURN(auto listener, rpc::open_listener(node->executor, to_string(options.listen_address)));
  node->listen_host = listener.local_endpoint().address().to_string();
  node->record.set_role(role);
  node->record.mutable_node()->set_id(options.id);
  node->record.mutable_node()->set_zone(options.zone);
  node->record.mutable_node()->set_address(
      to_string(HostPort{options.advertised_host, listener.local_endpoint().port()}));
  node->record.set_version(std::string(get_program_version()));
  node->record.set_feature_level(get_program_feature_level());
  RETURN_IF_ERROR(make_directories(node->data_directory));
  ASSIGN_OR_RETURN(const auto lock, lock_file(node->data_directory / "node.lock"));
  node->client = std::make_unique<rpc::Client>(node->executor, node->secret.get_cluster_credential());
  ASSIGN_OR_RETURN(auto etcd_identity, node->secret.get_etcd_identity());
  node->etcd = std::make_shared<catalog::EtcdClient>(options.etcd_endpoints, 2s,
                                                     http::TlsOptions{.identity = std::move(etcd_identity)});
  RETURN_IF_ERROR(claim_data_directory(*node));
  node->catalog = std::make_shared<catalog::CatalogCache>(node->etcd, node->data_directory / "catalog.cache");
  // A first connection to a node then need not wait for a name server.
  node->catalog->add_node_listener([](const catalog::NodePtr& peer) {
    if (const auto address = parse_address(peer->node().address()); address.ok())
      find_host_addresses(address->host);
  });
  if (options.object_store) RETURN_IF_ERROR(open_object_store(*node, *options.object_store));
  node->events = std::make_unique<EventLog>(options.id, node->data_directory / "events");

  auto signals = std::make_shared<asio::signal_set>(*context, SIGTERM, SIGINT);
  node->router->check_address = std::bind_front(check_dialed_address, std::cref(*node));
  add_common_handlers(*node, *service);
  add_wait_list_handler(*node, *service);
  RETURN_IF_ERROR(service->start(*node));
  if (options.http_address) RETURN_IF_ERROR(start_http_endpoint(*node, *service, options));
  spawn(node->executor,
        rpc::serve(std::make_shared<asio::ip::tcp::acceptor>(std::move(listener)), node->connection_executors,
                   node->secret, node->router, options.max_rpc_connection_count));
  spawn(node->executor, maintain_registration(node));
  spawn(node->executor, load_catalog_from_peers(node, options.catalog_peers));
  spawn(node->executor, stop_on_signal(signals, node, service));
  spawn(node->executor, save_events(node));
  spdlog::info("{} listening on {}", role, node->record.node().address());
  context->run();
  return OkStatus();
}

}  // namespace baton::node
