#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "common/ids.h"
#include "protocol/agent.pb.h"
#include "protocol/catalog.pb.h"
#include "protocol/tenant_health.pb.h"
#include "protocol/waits.pb.h"
#include "rpc/client.h"

/// Asks the nodes for their state and describes it as JSON without secrets, for the CLI and the console.
namespace baton::cluster_status {

using Json = nlohmann::ordered_json;

inline constexpr Duration kNodeTimeout = 1s;

struct TimelineWait {
  std::string description;
  std::vector<std::string> awaited_nodes;
  bool blocks_requests = false;
};

/// What the nodes answered.
struct NodeReports {
  /// Records the zone of a registered node, whether or not it answers.
  void add_registration(const proto::NodeRecord& record) {
    zone_by_node[record.node().id()] = record.node().zone();
    if (!record.is_draining()) zones_by_role[record.role()].insert(record.node().zone());
  }

  std::map<std::string, std::string> zone_by_node;
  std::map<std::string, std::set<std::string>> zones_by_role;
  std::map<std::string, proto::NodeStatus> node_statuses;
  std::multimap<uint64_t, proto::LogState> log_states;
  /// By timeline: the agent and its compute.
  std::multimap<uint64_t, std::pair<std::string, proto::ComputeInfo>> computes;
  std::multimap<uint64_t, proto::LogHealth> log_health;
  std::multimap<uint64_t, proto::PrimaryLoad> primary_loads;
  std::multimap<uint64_t, proto::PrimaryLoad> replica_loads;
  /// By timeline: the error of one agent's recent start.
  std::map<uint64_t, std::string> start_errors;
  /// By timeline and agent: the tenant's requirements that the agent's machine does not meet.
  std::map<uint64_t, std::map<std::string, std::string>> unmet_requirements;
  /// By timeline and agent: why the machine of a primary cannot use the page servers.
  std::map<uint64_t, std::map<std::string, std::string>> pageserver_errors;
  /// By timeline: the latest size that a controller has measured. Only tenants with a storage quota have one.
  std::map<uint64_t, proto::SizeSample> sizes;
  /// By keeper: the error of one of its failing uploads.
  std::map<std::string, std::string> upload_errors;
  /// By node: why its disk counts as slow.
  std::map<std::string, std::string> slow_reasons;
  /// By the node that waits.
  std::multimap<std::string, proto::WaitGroup> node_waits;
  std::multimap<uint64_t, TimelineWait> timeline_waits;
  bool has_serving_proxy = false;
};

/// kBusy omits the logs of suspended tenants from NodeReports::log_states.
enum class LogSelection { kAll, kBusy };

/// Adds one node's answers to `reports` within kNodeTimeout: those about `timeline`, or about all without
/// one.
Task<Status> query_node(rpc::Client* client, proto::NodeRecord record, NodeReports* reports,
                        TimelineId timeline = {}, LogSelection selection = LogSelection::kAll);

Json describe_node(const proto::NodeRecord& record, const NodeReports& reports);
Json describe_tenant(const proto::TenantRecord& record, const NodeReports& reports);

}  // namespace baton::cluster_status
