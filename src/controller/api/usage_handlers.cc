#include "cluster_status/tenant_record.h"
#include "controller/api/handlers.h"
#include "controller/usage/usage_collector.h"
#include "controller/usage/usage_documents.h"
#include "controller/usage/usage_objects.h"

namespace baton::controller::api {
namespace {

constexpr std::chrono::seconds kDefaultPeriod = 24h;
constexpr std::chrono::seconds kMaxTotalPeriod = kMaxSummarizedDayCount * 24h;

struct Row {
  void close_hour() { total.add_hour(std::exchange(hourly_total, {})); }

  /// The members that identify the tenant or the project.
  Json subject;
  UsageTotal total;
  /// The last hour that was visited, which `total` does not include yet.
  int64_t hour = 0;
  UsageTotal hourly_total;
};
using Rows = std::map<std::string, Row>;

/// Returns null if the row of `cursor` is not on the requested page, nor the first one after it.
Row* find_row(const Call& call, const std::string& cursor, Rows& rows) {
  const bool is_full = rows.size() > call.arguments.limit();
  if (cursor <= call.arguments.after() || (is_full && cursor > rows.rbegin()->first)) return nullptr;
  if (is_full && !rows.contains(cursor)) rows.erase(std::prev(rows.end()));
  return &rows[cursor];
}

void add_hour(const Call& call, int64_t hour, const proto::HourlyUsage& hourly_usage, Rows& rows) {
  const proto::ApiArguments& arguments = call.arguments;
  const std::string prefix = arguments.hourly() ? fmt::format("{:08}", hour) : "";
  for (const auto& [tenant_id, usage] : hourly_usage.tenants()) {
    if (!is_listed(call, usage.project()) ||
        (!arguments.tenant().empty() && arguments.tenant() != usage.name()))
      continue;
    const std::string id = to_string(TenantId(tenant_id));
    Row* row = find_row(call,
                        arguments.by_project() ? fmt::format("{}/{}", prefix, usage.project())
                                               : fmt::format("{}/{}/{}", prefix, usage.name(), id),
                        rows);
    if (row == nullptr) continue;
    if (std::exchange(row->hour, hour) != hour) row->close_hour();
    row->hourly_total.add_tenant(usage);
    if (arguments.hourly()) row->subject["hour"] = cluster_status::describe_time(hour * (1h / 1us));
    row->subject["project"] = usage.project().empty() ? Json() : Json(usage.project());
    if (arguments.by_project() || row->subject.contains("tenant")) continue;
    row->subject["tenant"] = usage.name();
    row->subject["tenant_id"] = id;
  }
}

StatusOr<Json> read_page(const Call& call, const UsageHours& recent_hours, int64_t first_hour) {
  object_store::ObjectStore* store = call.cluster->node.object_store.get();
  if (store == nullptr) return absl::FailedPreconditionError("the controller has no [object_store] settings");
  const bool is_hourly = call.arguments.hourly();
  Rows rows;
  RETURN_IF_ERROR(visit_usage(*store, recent_hours, first_hour,
                              is_hourly ? UsageResolution::kHourly : UsageResolution::kTotal,
                              [&](int64_t hour, const proto::HourlyUsage& usage) {
                                add_hour(call, hour, usage, rows);
                                return !is_hourly || rows.size() <= call.arguments.limit();
                              }));
  std::map<std::string, Json> items;
  for (auto& [cursor, row] : rows) {
    row.close_hour();
    (items[cursor] = row.subject).update(row.total.describe_usage());
  }
  return make_page(call, "usage", items);
}

}  // namespace

Task<StatusOr<Json>> list_usage(Call* call) {
  const proto::ApiArguments& arguments = call->arguments;
  const auto period =
      arguments.has_since_seconds() ? std::chrono::seconds(arguments.since_seconds()) : kDefaultPeriod;
  if (period > kMaxTotalPeriod && !arguments.hourly()) {
    co_return make_error(StatusCode::kInvalidArgument,
                         "since_seconds={} exceeds {}; only an hourly list can cover a longer period",
                         period.count(), kMaxTotalPeriod.count());
  }
  const int64_t cursor_hour = arguments.hourly() ? std::strtoll(arguments.after().c_str(), nullptr, 10) : 0;
  const int64_t first_hour = std::max(get_hour(get_unix_time_us() - period / 1us), cursor_hour);
  if (arguments.after().empty()) co_await call->cluster->usage->refresh_usage();
  const UsageHours recent_hours = call->cluster->usage->copy_recent_hours();
  co_return co_await run_blocking(call->cluster->node.blocking_executor,
                                  [&] { return read_page(*call, recent_hours, first_hour); });
}

Task<StatusOr<Json>> list_tenant_queries(Call* call) {
  CO_ASSIGN_OR_RETURN(const proto::TenantRecord tenant, co_await read_subject_tenant(call));
  const Json queries = co_await fetch_statement_costs(call->cluster, tenant, call->arguments.limit());
  co_return Json{{"queries", queries}};
}

}  // namespace baton::controller::api
