#pragma once

#include <spdlog/spdlog.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "catalog/catalog_cache.h"
#include "common/verdict.h"
#include "http/message.h"
#include "node/event_log.h"
#include "object_store/checked_store.h"
#include "rpc/client.h"
#include "rpc/router.h"
#include "runtime/async.h"
#include "runtime/metrics.h"
#include "runtime/settings.h"

namespace baton::http {
class Exchange;
}  // namespace baton::http

namespace baton::node {

/// What every role's process has. It lives until the process exits, which runs no destructors.
struct Node {
  /// This node's catalog record, registered after Service::start, which may fill in its role's fields.
  proto::NodeRecord record;
  /// Exists and is locked by this process.
  std::filesystem::path data_directory;
  /// Hosts for further listeners: the one to bind, and the one that other nodes reach it at.
  std::string listen_host;
  std::string advertised_host;
  rpc::ClusterSecret secret;

  /// The main thread's event loop.
  Executor executor;
  /// The event loops that RPC connections are spread over: `executor` unless Service::start replaces it.
  std::vector<Executor> connection_executors;
  /// A small thread pool for run_blocking. Roles with bulk I/O create their own.
  Executor blocking_executor;
  /// Service::start adds its handlers; the listener accepts connections afterwards.
  std::shared_ptr<rpc::Router> router;
  /// For calls from `executor`.
  std::unique_ptr<rpc::Client> client;

  std::shared_ptr<catalog::EtcdClient> etcd;
  std::shared_ptr<catalog::CatalogCache> catalog;
  /// Null for roles that are configured without object storage.
  std::shared_ptr<object_store::CheckedStore> object_store;

  std::unique_ptr<EventLog> events;
  /// Service::start may add handlers of GET requests, by path. They receive the query, run on the
  /// connection's own thread and may block.
  std::map<std::string, std::function<StatusOr<http::Response>(const http::Fields&)>> http_routes;
  /// Likewise, for every request below /v1/, with its body. It authenticates requests itself.
  std::function<http::Response(const http::Exchange&, std::string)> api_handler;

  [[nodiscard]] const std::string& get_id() const { return record.node().id(); }
};

/// Starts `count` event loops, each on its own thread, that run until the process exits.
std::vector<Executor> start_event_loops(const std::string& thread_name, size_t count);

/// One role. All methods run on the main event loop.
class Service {
 public:
  virtual ~Service() = default;

  /// Opens local state and spawns the role's tasks. Must not wait for any other node.
  virtual Status start(Node& node) = 0;
  /// Whether the node is running but has not yet caught up on every tenant.
  [[nodiscard]] virtual bool is_recovering() const { return false; }
  /// While this returns an error, controllers treat the node as down.
  [[nodiscard]] virtual Status check_health() const { return OkStatus(); }
  /// Returns an error while a healthy node refuses new clients. Only /health reports it.
  [[nodiscard]] virtual Status check_accepts_clients() const { return OkStatus(); }
  /// Adds the metrics that are computed for each scrape, such as those with a label per tenant.
  virtual void collect_metrics(metrics::Snapshot& /*snapshot*/) const {}
  /// Adds what the node currently awaits, for `baton status` and the health of tenants.
  virtual void collect_waits(std::vector<Wait>& /*waits*/) const {}
  /// Runs on SIGTERM; the process exits when it returns, or 15 s after the signal or the last
  /// extend_stop_timeout.
  virtual Task<> stop() { co_return; }
};

void extend_stop_timeout();
inline constexpr std::string_view kStopReportFile = "stop-report";

/// Reads the role's settings and has no side effect. Each role declares one as
/// `baton::ROLE::make_service` in ROLE/service.h.
using ServiceFactory = std::unique_ptr<Service> (*)(Settings& settings);

/// Returns the error that run_node would return for invalid settings, without any side effect.
Status check_settings(const std::string& role, ServiceFactory make_service, Settings settings);

/// Runs a node until it is stopped, then exits the process. Returns only if it cannot start.
Status run_node(const std::string& role, ServiceFactory make_service, Settings settings);

}  // namespace baton::node
