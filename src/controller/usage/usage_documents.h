#pragma once

#include <nlohmann/json.hpp>

#include "controller/cluster.h"
#include "protocol/usage.pb.h"

/// Usage and statement costs as JSON, for the API and the console.
namespace baton::controller {

/// A size is absent if it has not been measured.
struct UsageTotal {
  void add_tenant(const proto::TenantUsage& usage);
  /// Adds the counters. The sizes of `later` replace the earlier ones.
  void add_hour(const UsageTotal& later);
  [[nodiscard]] nlohmann::ordered_json describe_usage() const;

  proto::ComputeUsage computes;
  std::optional<uint64_t> current_bytes;
  std::optional<uint64_t> retained_bytes;
};

/// Returns the statements that have run longest on the reachable agents, which include former candidates.
Task<nlohmann::ordered_json> fetch_statement_costs(Cluster* cluster, proto::TenantRecord tenant,
                                                   size_t max_count);

/// Serves a tenant's usage in the current hour, and its statements.
void add_console_usage_route(Cluster& cluster);

}  // namespace baton::controller
