#include "controller/usage/usage_documents.h"

#include <cmath>

#include "controller/usage/usage_collector.h"
#include "node/http_endpoint.h"

namespace baton::controller {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kAgentTimeout = 2s;
constexpr Duration kDocumentTimeout = 5s;
constexpr size_t kConsoleStatementCount = 10;

double round_decimal(double value, int digit_count) {
  const double factor = std::pow(10, digit_count);
  return std::round(value * factor) / factor;
}

Task<Json> make_console_document(Cluster* cluster, catalog::TenantPtr tenant) {
  co_await cluster->usage->refresh_tenant(tenant);
  UsageTotal total;
  total.add_tenant(cluster->usage->get_current_usage(*tenant));
  Json document = total.describe_usage();
  document["storage_quota_bytes"] = tenant->storage_quota_bytes();
  document["queries"] = co_await fetch_statement_costs(cluster, *tenant, kConsoleStatementCount);
  co_return document;
}

}  // namespace

void UsageTotal::add_tenant(const proto::TenantUsage& usage) {
  add_compute_usage(sum_compute_usage(usage), computes);
  if (usage.current().time_us() != 0)
    current_bytes = current_bytes.value_or(0) + usage.current().size_bytes();
  if (usage.retained().time_us() != 0)
    retained_bytes = retained_bytes.value_or(0) + usage.retained().size_bytes();
}

void UsageTotal::add_hour(const UsageTotal& later) {
  add_compute_usage(later.computes, computes);
  if (later.current_bytes) current_bytes = later.current_bytes;
  if (later.retained_bytes) retained_bytes = later.retained_bytes;
}

Json UsageTotal::describe_usage() const {
  return {{"compute_seconds", round_decimal(computes.compute_seconds(), 1)},
          {"cpu_seconds", round_decimal(computes.cpu_seconds(), 2)},
          {"memory_gib_hours", round_decimal(computes.memory_byte_seconds() / kGiB / to_seconds(1h), 4)},
          {"wal_bytes", computes.wal_bytes()},
          {"current_bytes", current_bytes ? Json(*current_bytes) : Json()},
          {"retained_bytes", retained_bytes ? Json(*retained_bytes) : Json()}};
}

Task<Json> fetch_statement_costs(Cluster* cluster, proto::TenantRecord tenant, size_t max_count) {
  struct Cost {
    double seconds = 0;
    std::map<std::string, double> seconds_by_state;
  };
  proto::ListStatementCostsRequest request;
  request.set_timeline(tenant.timeline());
  std::map<std::string, Cost> costs_by_text;
  double total_seconds = 0;
  NodeIds agent_ids;
  for (const catalog::NodePtr& agent : cluster->node.catalog->list_nodes(kAgent))
    agent_ids.push_back(agent->node().id());
  for (const auto& list :
       co_await cluster->call_live_nodes<proto::StatementCostList>(agent_ids, request, kAgentTimeout)) {
    if (!list.ok()) continue;
    for (const proto::StatementCostList::Statement& statement : list->statements()) {
      Cost& cost = costs_by_text[statement.text()];
      for (const auto& [state, seconds] : statement.seconds()) {
        cost.seconds_by_state[state] += seconds;
        cost.seconds += seconds;
        total_seconds += seconds;
      }
    }
  }
  std::vector<std::pair<std::string, Cost>> costs(costs_by_text.begin(), costs_by_text.end());
  std::ranges::sort(costs, std::greater(), [](const auto& entry) { return entry.second.seconds; });
  Json statements = Json::array();
  for (auto& [text, cost] : costs) {
    if (statements.size() == max_count) break;
    const std::string main_state = std::ranges::max_element(cost.seconds_by_state, {}, [](const auto& entry) {
                                     return entry.second;
                                   })->first;
    for (auto& [state, seconds] : cost.seconds_by_state) seconds = round_decimal(seconds, 1);
    statements.push_back(Json{{"seconds", round_decimal(cost.seconds, 1)},
                              {"percent", round_decimal(100 * cost.seconds / total_seconds, 1)},
                              {"main_state", main_state},
                              {"seconds_by_state", cost.seconds_by_state},
                              {"query", text}});
  }
  co_return statements;
}

void add_console_usage_route(Cluster& cluster) {
  cluster.node.http_routes["/api/usage"] = [&cluster](const http::Fields& query) -> StatusOr<http::Response> {
    const std::string name = http::get_field(query, "name");
    const catalog::TenantPtr tenant = cluster.node.catalog->find_tenant(name);
    if (!tenant) return make_missing_tenant_error(name);
    ASSIGN_OR_RETURN(const Json document,
                     node::wait_for_task(cluster.node.executor, make_console_document(&cluster, tenant),
                                         kDocumentTimeout));
    return http::Response{200,
                          {{"content-type", "application/json"}},
                          document.dump(-1, ' ', false, Json::error_handler_t::replace)};
  };
}

}  // namespace baton::controller
