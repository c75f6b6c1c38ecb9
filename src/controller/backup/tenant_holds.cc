#include "controller/backup/tenant_holds.h"

#include "backup/index.h"
#include "controller/tenant/deletion_records.h"
#include "controller/tenant/retention_clock.h"
#include "controller/tenant/timeline_archival.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr std::chrono::microseconds kHoldPeriod = 24h;
constexpr Duration kArchivalTimeout = 2min;
/// Replaces kArchivalTimeout while an awaited node is down.
constexpr Duration kDownNodeTimeout = 5s;
constexpr int kMaxHoldAttemptCount = 3;

Task<StatusOr<backup::Records>> attempt_holds(Cluster* cluster, std::vector<std::string> names) {
  CO_ASSIGN_OR_RETURN(const auto catalog, co_await cluster->call_etcd(&catalog::read_catalog_with_deletions));
  backup::Records records = backup::list_histories(catalog);
  CO_RETURN_IF_ERROR(backup::select_tenants(names, records));
  std::map<std::string, TenantRecord> records_by_name;
  for (const auto& [id, record] : backup::find_last_records(records)) {
    const auto [selected, is_first] = records_by_name.try_emplace(record.name(), record);
    if (!is_first && backup::is_later_history(record, selected->second)) selected->second = record;
  }
  records.clear();
  for (const auto& [name, record] : records_by_name) {
    CO_RETURN_IF_ERROR(co_await hold_history(cluster, record));
    records[record.timeline()] = record;
  }
  co_return records;
}

}  // namespace

Task<StatusOr<backup::Records>> hold_tenants(Cluster* cluster, std::vector<std::string> names) {
  if (names.empty()) co_return backup::Records();
  CO_RETURN_IF_ERROR(co_await cluster->confirm_catalog());
  StatusOr<backup::Records> records = absl::NotFoundError("");
  for (int attempt = 0; attempt < kMaxHoldAttemptCount && absl::IsNotFound(records.status()); ++attempt)
    records = co_await attempt_holds(cluster, names);
  co_return records;
}

Task<Status> hold_history(Cluster* cluster, TenantRecord record) {
  const auto set_hold = [](TenantRecord& current) {
    current.set_retained_until_us(get_latest_time_us() + kHoldPeriod.count());
    return OkStatus();
  };
  if (!record.has_history_end())
    co_return (co_await cluster->modify_active_tenant(record, set_hold)).status();
  const auto result = co_await modify_deletion(cluster, record, [&](std::optional<proto::Deletion>& current) {
    RETURN_IF_ERROR(check_not_purged(current, record));
    return set_hold(*current->mutable_tenant());
  });
  co_return result.status();
}

Task<Status> release_history(Cluster* cluster, TenantRecord record) {
  const auto result = co_await modify_deletion(cluster, record, [&](std::optional<proto::Deletion>& current) {
    RETURN_IF_ERROR(check_not_purged(current, record));
    if (current->tenant().retained_until_us() == 0 ||
        current->tenant().retained_until_us() > record.retained_until_us())
      return absl::AbortedError("the hold has changed");
    current->mutable_tenant()->clear_retained_until_us();
    return OkStatus();
  });
  co_return result.status();
}

Task<Status> wait_for_archivals(Cluster* cluster, backup::Records records) {
  const TimePoint start_time = Clock::now();
  for (const auto& [timeline, record] : records) {
    for (; record.has_history_end(); co_await sleep_for(100ms)) {
      CO_ASSIGN_OR_RETURN(const auto deletion, co_await read_deletion(cluster, record));
      if (!deletion || catalog::get_timeline_state(*deletion) != proto::TIMELINE_SEALED) break;
      co_await cluster->monitor.recheck_down_nodes();
      const bool are_nodes_live = std::ranges::all_of(list_awaited_nodes(*cluster, *deletion),
                                                      std::bind_front(&Cluster::is_live, cluster));
      if (Clock::now() >= start_time + (are_nodes_live ? kArchivalTimeout : kDownNodeTimeout)) break;
    }
  }
  co_return OkStatus();
}

}  // namespace baton::controller
