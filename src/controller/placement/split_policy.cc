#include "controller/placement/split_policy.h"

#include "controller/operation/requests.h"
#include "controller/placement/placement.h"

namespace baton::controller {
namespace {

constexpr Duration kRoundInterval = 2s;
constexpr Duration kRetryDelay = 30s;
constexpr size_t kMaxConcurrentSplitCount = 4;

/// A tenant's next split waits until the shards of the previous one are retired.
bool needs_split(const proto::TenantRecord& tenant, uint64_t max_shard_bytes) {
  const auto shard_count = static_cast<uint32_t>(tenant.shards_size());
  return tenant.state() == proto::TenantRecord::ACTIVE && shard_count < kMaxShardCount &&
         tenant.size_bytes() / shard_count > max_shard_bytes && tenant.pending_shard_count() == 0 &&
         tenant.obsolete_shard_counts().empty();
}

Task<bool> request_split(Cluster* cluster, catalog::TenantPtr tenant,
                         std::map<uint64_t, TimePoint>* retry_times) {
  proto::SplitTenantRequest request;
  request.set_name(tenant->name());
  request.set_new_shard_count(2 * tenant->shards_size());
  const Status status = (co_await split_tenant(cluster, request)).status();
  if (status.ok()) {
    cluster->node.events->record_event(
        TimelineId(tenant->timeline()), "balancing",
        fmt::format("tenant {} was split into {} shards, because it has {} MiB", tenant->name(),
                    request.new_shard_count(), tenant->size_bytes() / kMiB));
  } else {
    spdlog::warn("cannot split tenant {} yet: {}", tenant->name(), status);
    (*retry_times)[tenant->timeline()] = Clock::now() + kRetryDelay;
  }
  co_return status.ok();
}

}  // namespace

Task<> split_large_tenants(Cluster* cluster, const LeaderElection* election, uint64_t max_shard_bytes) {
  // By timeline.
  std::map<uint64_t, TimePoint> retry_times;
  while (true) {
    co_await sleep_for(kRoundInterval);
    if (!election->is_leader()) continue;
    std::erase_if(retry_times, [](const auto& entry) { return entry.second <= Clock::now(); });
    std::vector<Task<bool>> splits;
    for (const catalog::TenantPtr& tenant : cluster->node.catalog->list_tenants()) {
      if (splits.size() < kMaxConcurrentSplitCount && needs_split(*tenant, max_shard_bytes) &&
          !retry_times.contains(tenant->timeline()))
        splits.push_back(request_split(cluster, tenant, &retry_times));
    }
    co_await await_all(std::move(splits));
  }
}

}  // namespace baton::controller
