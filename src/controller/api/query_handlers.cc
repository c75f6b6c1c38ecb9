#include "cluster_status/events.h"
#include "cluster_status/tenant_record.h"
#include "controller/api/handlers.h"
#include "controller/tenant/deleted_tenants.h"
#include "tenant_client/tenant_log.h"
#include "tenant_client/tenant_url.h"

namespace baton::controller::api {
namespace {

using cluster_status::describe_time;
using proto::TenantRecord;

constexpr uint32_t kDefaultLogLineCount = 1000;

Json describe_tenant(const Call& call, const TenantRecord& tenant) {
  Json description = cluster_status::describe_record(tenant);
  for (const auto& [name, value] : tenant.settings()) {
    if (!call.actor.is_admin() && cluster_status::may_be_secret(name))
      description["settings"][name] = cluster_status::kHiddenValue;
  }
  return description;
}

/// PostgreSQL quotes a value that it applies or rejects after the name of its parameter.
std::string hide_parameter_value(std::string line) {
  constexpr std::string_view kNamePrefix = "parameter \"";
  const size_t prefix_index = line.find(kNamePrefix);
  if (prefix_index == std::string::npos) return line;
  const size_t name_index = prefix_index + kNamePrefix.size();
  const size_t name_end_index = line.find('"', name_index);
  if (name_end_index == std::string::npos) return line;
  const size_t value_index = line.find('"', name_end_index + 1);
  if (value_index == std::string::npos ||
      !cluster_status::may_be_secret(line.substr(name_index, name_end_index - name_index)))
    return line;
  return line.replace(value_index, std::string::npos, cluster_status::kHiddenValue);
}

}  // namespace

Task<StatusOr<TenantRecord>> read_subject_tenant(Call* call) {
  StatusOr<TenantRecord> tenant = co_await call->cluster->read_active_tenant(call->subject);
  if (tenant.ok() && !is_in_scope(*call, tenant->project()))
    co_return make_missing_tenant_error(call->subject);
  co_return tenant;
}

std::vector<proto::NodeRecord> list_nodes(const Call& call) {
  std::vector<proto::NodeRecord> nodes;
  for (const char* role : {kAgent, kKeeper, kPageServer, "proxy", "controller"}) {
    for (const catalog::NodePtr& record : call.cluster->node.catalog->list_nodes(role))
      nodes.push_back(*record);
  }
  return nodes;
}

Json make_page(const Call& call, const std::string& name,
               const std::map<std::string, Json>& items_by_cursor) {
  Json items = Json::array();
  auto item = items_by_cursor.upper_bound(call.arguments.after());
  for (; item != items_by_cursor.end() && items.size() < call.arguments.limit(); ++item)
    items.push_back(item->second);
  return {{name, items}, {"next", item == items_by_cursor.end() ? Json() : Json(std::prev(item)->first)}};
}

Task<StatusOr<Json>> list_tenants(Call* call) {
  CO_RETURN_IF_ERROR(co_await call->cluster->refresh_catalog());
  std::map<std::string, Json> items;
  // The catalog lists tenants by name.
  for (const catalog::TenantPtr& tenant : call->cluster->node.catalog->list_tenants()) {
    if (tenant->state() == TenantRecord::ACTIVE && tenant->name() > call->arguments.after() &&
        is_listed(*call, tenant->project()) && items.size() <= call->arguments.limit())
      items[tenant->name()] = describe_tenant(*call, *tenant);
  }
  co_return make_page(*call, "tenants", items);
}

Task<StatusOr<Json>> list_deleted_tenants(Call* call) {
  CO_ASSIGN_OR_RETURN(const auto tenants, co_await controller::list_deleted_tenants(call->cluster));
  std::map<std::string, Json> items;
  for (const auto& [record, is_archived, awaited_ids] : tenants) {
    if (!is_listed(*call, record.project())) continue;
    const int64_t time_us = record.history_end().time_us();
    const uint64_t retention_seconds = std::max(record.retention_seconds(), record.min_retention_seconds());
    const int64_t end_time_us =
        std::max(get_retention_start_us(record) + static_cast<int64_t>(retention_seconds) * 1'000'000,
                 record.retained_until_us());
    items[fmt::format("{:016x}-{}", time_us, catalog::get_tenant_id(record))] = {
        {"name", record.name()},
        {"id", to_string(catalog::get_tenant_id(record))},
        {"project", record.project().empty() ? Json() : Json(record.project())},
        {"deleted_at", describe_time(time_us)},
        {"expires_at",
         describe_time(record.purge_at_us() == 0 ? end_time_us
                                                 : std::min(end_time_us, record.purge_at_us()))},
        {"size_bytes", record.size_bytes()},
        {"state", is_archived ? "archived" : "sealed"},
        {"awaited_nodes", awaited_ids}};
  }
  co_return make_page(*call, "tenants", items);
}

Task<StatusOr<Json>> get_tenant(Call* call) {
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await read_subject_tenant(call));
  co_return describe_tenant(*call, tenant);
}

Task<StatusOr<Json>> get_tenant_status(Call* call) {
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await read_subject_tenant(call));
  std::set<std::string> node_ids;
  visit_assignments(tenant, [&](const std::string& id, bool) { node_ids.insert(id); });
  cluster_status::NodeReports reports;
  std::vector<Task<Status>> queries;
  for (const proto::NodeRecord& record : list_nodes(*call)) {
    reports.add_registration(record);
    if (record.role() == "proxy" || node_ids.contains(record.node().id()))
      queries.push_back(cluster_status::query_node(call->cluster->node.client.get(), record, &reports,
                                                   TimelineId(tenant.timeline())));
  }
  co_await await_all(std::move(queries));
  co_return cluster_status::describe_tenant(tenant, reports);
}

Task<StatusOr<Json>> list_tenant_events(Call* call) {
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await read_subject_tenant(call));
  CO_ASSIGN_OR_RETURN(const Json events, co_await cluster_status::fetch_events(
                                             call->cluster->node.client.get(), list_nodes(*call), tenant));
  co_return Json{{"events", events}};
}

Task<StatusOr<Json>> read_tenant_log(Call* call) {
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await read_subject_tenant(call));
  CO_ASSIGN_OR_RETURN(Json log,
                      co_await tenant_client::fetch_log(
                          call->cluster->node.client.get(), list_nodes(*call), tenant,
                          call->arguments.has_tail() ? call->arguments.tail() : kDefaultLogLineCount));
  if (call->actor.is_admin()) co_return log;
  for (Json& line : log["lines"]) line = hide_parameter_value(line.get<std::string>());
  co_return log;
}

Task<StatusOr<Json>> get_tenant_url(Call* call) {
  const proto::ApiArguments& arguments = call->arguments;
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await read_subject_tenant(call));
  const auto format =
      tenant_client::kUrlFormats.find(arguments.format().empty() ? "plain" : arguments.format());
  if (format == tenant_client::kUrlFormats.end())
    co_return make_error(StatusCode::kInvalidArgument, "format={:?} is unknown", arguments.format());
  CO_ASSIGN_OR_RETURN(
      const std::string url,
      tenant_client::format_tenant_url(list_nodes(*call), tenant,
                                       {.is_replica = arguments.replica(), .is_admin = arguments.admin()},
                                       format->second));
  co_return Json{{"url", url}};
}

}  // namespace baton::controller::api
