#include "console/console.h"

#include <mutex>

#include "console/assets.h"
#include "console/documents.h"
#include "node/http_endpoint.h"

namespace baton::console {
namespace {

constexpr Duration kDocumentTimeout = 5s;
constexpr Duration kEtcdProbeInterval = 5s;
/// An overview lists every log of every keeper, so all open pages share one.
constexpr Duration kOverviewLifetime = 1500ms;

class Console {
 public:
  Console(node::Node& node, const std::vector<std::string>& etcd_endpoints)
      : catalog_(node.catalog.get()),
        client_(node::start_event_loops("console", 1).front(), node.secret.get_cluster_credential()),
        etcd_pool_(2 * etcd_endpoints.size()),
        etcd_{cluster_status::make_etcd_records(etcd_endpoints),
              {.identity = node.secret.get_etcd_identity().value_or(TlsIdentity())},
              etcd_pool_.get_executor()},
        history_(node, client_) {
    spawn(client_.get_executor(), history_.observe_tenants());
    for (const proto::NodeRecord& record : etcd_.records)
      spawn(client_.get_executor(), observe_etcd_member(record.node()));
  }

  StatusOr<http::Response> get_overview() {
    const std::lock_guard lock(overview_mutex_);
    if (Clock::now() >= overview_expiry_time_) {
      overview_ = render_document(make_overview(&client_, catalog_, &etcd_, &history_));
      overview_expiry_time_ = Clock::now() + kOverviewLifetime;
    }
    return overview_;
  }

  StatusOr<http::Response> get_tenant(const std::string& name) {
    const catalog::TenantPtr tenant = catalog_->find_tenant(name);
    if (!tenant || tenant->state() != proto::TenantRecord::ACTIVE)
      return make_error(StatusCode::kNotFound, "tenant {:?} does not exist", name);
    return render_document(make_tenant_document(&client_, catalog_, &history_, tenant));
  }

 private:
  /// Prometheus does not scrape etcd.
  Task<> observe_etcd_member(proto::NodeAddress member) {
    for (;; co_await sleep_for(kEtcdProbeInterval)) {
      cluster_status::NodeReports reports;
      const Status status =
          co_await cluster_status::query_etcd(etcd_.blocking_executor, member, etcd_.tls, &reports);
      metrics::get_gauge("baton_controller_is_etcd_member_up", "1 if the member answers and has a quorum",
                         {{"member", member.address()}})
          .Set(status.ok() ? 1 : 0);
    }
  }

  StatusOr<http::Response> render_document(Task<Json> task) {
    ASSIGN_OR_RETURN(const Json document,
                     node::wait_for_task(client_.get_executor(), std::move(task), kDocumentTimeout));
    return http::Response{200,
                          {{"content-type", "application/json"}},
                          document.dump(-1, ' ', false, Json::error_handler_t::replace)};
  }

  const catalog::CatalogCache* catalog_;
  rpc::Client client_;
  asio::thread_pool etcd_pool_;
  EtcdMembers etcd_;
  TenantHistory history_;
  std::mutex overview_mutex_;
  StatusOr<http::Response> overview_;
  TimePoint overview_expiry_time_;
};

}  // namespace

void add_console_routes(node::Node& node, const std::vector<std::string>& etcd_endpoints) {
  const std::map<std::string, std::string> content_types = {{".html", "text/html; charset=utf-8"},
                                                            {".css", "text/css"},
                                                            {".js", "text/javascript"},
                                                            {".svg", "image/svg+xml"}};
  for (const auto& [name, content] : get_assets()) {
    const http::Response response{
        200, {{"content-type", content_types.at(std::filesystem::path(name).extension())}}, content};
    node.http_routes[name == "index.html" ? "/" : "/" + name] = [response](const http::Fields&) {
      return StatusOr<http::Response>(response);
    };
  }
  const auto console = std::make_shared<Console>(node, etcd_endpoints);
  node.http_routes["/api/overview"] = [console](const http::Fields&) { return console->get_overview(); };
  node.http_routes["/api/tenant"] = [console](const http::Fields& query) {
    return console->get_tenant(http::get_field(query, "name"));
  };
}

}  // namespace baton::console
