#include "cluster_status/tenant_health.h"

#include <set>

#include "catalog/zone_spread.h"

namespace baton::cluster_status {
namespace {

struct Problems {
  /// Each of these makes requests fail.
  std::vector<std::string> failures;
  std::vector<std::string> warnings;
};

/// A node that reports a health error counts as down.
std::string_view get_node_state(const NodeReports& reports, const std::string& node_id) {
  const auto status = reports.node_statuses.find(node_id);
  if (status == reports.node_statuses.end() || !status->second.health_error().empty()) return "down";
  return status->second.is_recovering() ? "recovering" : "up";
}

void check_nodes(const proto::TenantRecord& record, const NodeReports& reports, const Json& tenant,
                 Problems& problems) {
  const auto are_all_down = [&](const auto& node_ids) {
    return std::ranges::all_of(node_ids,
                               [&](const auto& id) { return get_node_state(reports, id) == "down"; });
  };
  const std::string state = tenant["state"];
  if (!reports.has_serving_proxy) problems.failures.emplace_back("no proxy accepts connections");
  if (std::ranges::any_of(record.shards(),
                          [&](const auto& shard) { return are_all_down(shard.pageservers()); })) {
    problems.failures.emplace_back("no page server of a shard is up");
  } else if (const auto errors = reports.pageserver_errors.find(record.timeline());
             errors != reports.pageserver_errors.end() && state == "running") {
    if (const auto error = errors->second.find(tenant["primary"]["agent"]); error != errors->second.end())
      problems.failures.push_back(
          fmt::format("{} cannot use the page servers: {}", error->first, error->second));
  }
  // A primary keeps serving while its agent is frozen.
  if (state != "running" && are_all_down(record.agents()))
    problems.failures.emplace_back("no agent can start a primary");
  if (state == "no quorum") problems.failures.emplace_back("the keepers have no quorum");
  if (state == "diverged") problems.failures.emplace_back("the log has diverged");
  if (state == "no primary" && problems.failures.empty()) problems.failures.emplace_back("no primary runs");
  if (const auto error = reports.start_errors.find(record.timeline());
      error != reports.start_errors.end() && state != "running")
    problems.failures.push_back("the primary does not start: " + error->second);
  if (const auto unmet = reports.unmet_requirements.find(record.timeline());
      unmet != reports.unmet_requirements.end()) {
    const auto is_unusable = [&](const std::string& agent_id) {
      return unmet->second.contains(agent_id) || get_node_state(reports, agent_id) == "down";
    };
    if (state != "running" && problems.failures.empty() && std::ranges::all_of(record.agents(), is_unusable))
      problems.failures.emplace_back("no agent that is up meets the tenant's requirements");
    for (const auto& [agent_id, error] : unmet->second)
      problems.warnings.push_back(fmt::format("{} cannot run the tenant: {}", agent_id, error));
  }

  std::set<std::string> node_ids(record.agents().begin(), record.agents().end());
  for (const char* role : {"keepers", "pageservers"}) {
    for (const Json& node_id : tenant[role]) node_ids.insert(node_id.get<std::string>());
  }
  for (const std::string& node_id : node_ids) {
    if (const std::string_view node_state = get_node_state(reports, node_id); node_state != "up")
      problems.warnings.push_back(fmt::format("{} is {}", node_id, node_state));
    if (reports.slow_reasons.contains(node_id)) problems.warnings.push_back(node_id + " has a slow disk");
  }
  const size_t replica_count = tenant["replicas"].size();
  if (state == "running" && std::cmp_less(replica_count, record.replica_agents_size())) {
    problems.warnings.push_back(
        fmt::format("{} of {} replicas are ready", replica_count, record.replica_agents_size()));
  }
}

void describe_waits(uint64_t timeline, const NodeReports& reports, Json& tenant, Problems& problems) {
  std::set<std::string> awaited_nodes;
  // Sorted, because the nodes answer in any order.
  std::map<std::string, bool> descriptions;
  for (auto [entry, last] = reports.timeline_waits.equal_range(timeline); entry != last; ++entry) {
    awaited_nodes.insert(entry->second.awaited_nodes.begin(), entry->second.awaited_nodes.end());
    descriptions[entry->second.description] |= entry->second.blocks_requests;
  }
  for (const auto& [description, blocks_requests] : descriptions)
    (blocks_requests ? problems.failures : problems.warnings).push_back(description);
  tenant["awaited_nodes"] = awaited_nodes;
}

/// Adds the zone whose loss leaves fewer than `required_count` of `node_ids`, unless `role` has too few zones
/// to avoid that.
void add_critical_zone(const NodeReports& reports, const std::string& role, const auto& node_ids,
                       size_t required_count, std::set<std::string>& critical_zones) {
  const auto role_zones = reports.zones_by_role.find(role);
  if (role_zones == reports.zones_by_role.end() || role_zones->second.size() <= required_count) return;
  std::vector<std::string> zones;
  for (const std::string& node_id : node_ids) {
    const auto zone = reports.zone_by_node.find(node_id);
    if (zone == reports.zone_by_node.end()) return;
    zones.push_back(zone->second);
  }
  if (auto zone = catalog::find_critical_zone(zones, required_count)) critical_zones.insert(*std::move(zone));
}

void check_zones(const proto::TenantRecord& record, const NodeReports& reports,
                 const std::vector<std::string>& keeper_ids, Problems& problems) {
  std::set<std::string> zones;
  add_critical_zone(reports, "keeper", keeper_ids, keeper_ids.size() / 2 + 1, zones);
  add_critical_zone(reports, "agent", record.agents(), 1, zones);
  for (const auto& shard : record.shards())
    add_critical_zone(reports, "pageserver", shard.pageservers(), 1, zones);
  for (const std::string& zone : zones)
    problems.warnings.push_back(fmt::format("the loss of zone {} would stop the tenant", zone));
}

void check_uploads(uint64_t timeline, const NodeReports& reports, size_t keeper_count, Problems& problems) {
  size_t exhausted_count = 0;
  bool has_upload_error = false;
  for (auto [entry, last] = reports.log_health.equal_range(timeline); entry != last; ++entry) {
    if (entry->second.quota_usage() >= 1) ++exhausted_count;
    has_upload_error |= !entry->second.upload_error().empty();
  }
  // Writes need a quorum of keepers that are below the quota.
  if (exhausted_count > 0 && reports.log_states.count(timeline) <= exhausted_count + keeper_count / 2)
    problems.failures.emplace_back("writes are rejected: the log quota is exhausted");
  if (has_upload_error) problems.warnings.emplace_back("uploads to object storage fail");
}

/// A refused statement leaves the size somewhat below the quota.
void check_storage_quota(const proto::TenantRecord& record, const NodeReports& reports, Problems& problems) {
  constexpr uint64_t kFullPercentage = 95;
  const auto size = reports.sizes.find(record.timeline());
  if (size != reports.sizes.end() && record.storage_quota_bytes() != 0 &&
      size->second.size_bytes() >= record.storage_quota_bytes() / 100 * kFullPercentage)
    problems.warnings.push_back(fmt::format("the storage quota is at least {}% full", kFullPercentage));
}

const proto::PrimaryLoad* find_primary_load(uint64_t timeline, const NodeReports& reports,
                                            const Json& tenant) {
  for (auto [entry, last] = reports.primary_loads.equal_range(timeline); entry != last; ++entry) {
    if (tenant["term"] == entry->second.term()) return &entry->second;
  }
  return nullptr;
}

void describe_replica_lag(uint64_t timeline, const NodeReports& reports, const proto::PrimaryLoad* load,
                          Json& tenant, Problems& problems) {
  std::optional<uint64_t> lag_bytes;
  bool is_lagging = false;
  for (auto [entry, last] = reports.log_health.equal_range(timeline); entry != last; ++entry) {
    const uint64_t replay_lsn = entry->second.replay_lsn();
    const uint64_t commit_lsn = entry->second.state().commit_lsn();
    if (replay_lsn == 0) continue;
    lag_bytes = std::max(lag_bytes.value_or(0), commit_lsn - std::min(commit_lsn, replay_lsn));
    is_lagging |= load != nullptr && replay_lsn < std::min(commit_lsn, load->earlier_lsn());
  }
  tenant["replica_lag_bytes"] = lag_bytes ? Json(*lag_bytes) : Json();
  if (is_lagging) problems.warnings.emplace_back("a replica lags by more than 5 s");
}

}  // namespace

void describe_health(const proto::TenantRecord& record, const NodeReports& reports, Json& tenant) {
  const proto::PrimaryLoad* load = find_primary_load(record.timeline(), reports, tenant);
  const bool has_load = load != nullptr;
  std::optional<float> transactions_per_second;
  if (has_load) transactions_per_second = load->transactions_per_second();
  for (auto [entry, last] = reports.replica_loads.equal_range(record.timeline()); entry != last; ++entry)
    transactions_per_second = transactions_per_second.value_or(0) + entry->second.transactions_per_second();
  tenant["transactions_per_second"] = transactions_per_second ? Json(*transactions_per_second) : Json();
  tenant["wal_bytes_per_second"] = has_load ? Json(load->wal_bytes_per_second()) : Json();
  tenant["commit_p99_seconds"] =
      has_load && load->commit_p99_seconds() > 0 ? Json(load->commit_p99_seconds()) : Json();

  Problems problems;
  describe_waits(record.timeline(), reports, tenant, problems);
  check_nodes(record, reports, tenant, problems);
  check_zones(record, reports, tenant["keepers"].get<std::vector<std::string>>(), problems);
  check_uploads(record.timeline(), reports, tenant["keepers"].size(), problems);
  check_storage_quota(record, reports, problems);
  describe_replica_lag(record.timeline(), reports, load, tenant, problems);
  if (problems.failures.empty() && has_load && load->is_throttled())
    problems.warnings.emplace_back("writes are throttled");

  tenant["health"] = problems.warnings.empty() ? "ok" : "degraded";
  if (!problems.failures.empty()) tenant["health"] = "unavailable";
  tenant["problems"] = problems.failures;
  for (const std::string& warning : problems.warnings) tenant["problems"].push_back(warning);
}

}  // namespace baton::cluster_status
