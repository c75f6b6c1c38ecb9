#include "controller/tenant/tenant_split.h"

#include "controller/recovery/serving_nodes.h"
#include "controller/tenant/tenant_flush.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kRequestTimeout = 60s;
constexpr Duration kKeeperTimeout = 3s;
/// Twice the backlog above which the owners have the writers throttled while a split is pending.
constexpr uint64_t kMaxReplayBytes = 128 * kMiB;
/// Obsolete shards serve computes that have not yet learned of the split.
constexpr Duration kRetirementDelay = 30s;

/// Returns Unavailable while an agent may run a compute that reads the shards of `shard_count`.
Task<Status> check_shards_are_unused(Cluster* cluster, TenantRecord tenant, int shard_count) {
  std::set<std::string> agent_ids(tenant.agents().begin(), tenant.agents().end());
  agent_ids.insert(tenant.replica_agents().begin(), tenant.replica_agents().end());
  // The repairer takes an unreachable agent out of the record while it may run the primary.
  CO_ASSIGN_OR_RETURN(const consensus::QuorumView view,
                      co_await cluster->read_quorum_view(tenant, kKeeperTimeout));
  const proto::Writer* writer = consensus::find_latest_writer(view);
  if (writer != nullptr && writer->phase() == proto::Writer::READY &&
      cluster->node.catalog->find_node(writer->agent_id()))
    agent_ids.insert(writer->agent_id());
  const SnapshotPredicate has_split = [&](const proto::CatalogSnapshot& snapshot) {
    return std::ranges::any_of(snapshot.tenants(), [&](const TenantRecord& record) {
      return record.timeline() == tenant.timeline() && record.shards_size() > shard_count;
    });
  };
  const NodeIds unconfirmed_ids =
      co_await list_unconfirmed_nodes(cluster, NodeIds(agent_ids.begin(), agent_ids.end()), has_split);
  if (unconfirmed_ids.empty()) co_return OkStatus();
  co_return make_error(StatusCode::kUnavailable, "{} may still read the shards of shard_count={}",
                       fmt::join(unconfirmed_ids, ", "), shard_count);
}

}  // namespace

Task<Status> split_manifests(Cluster* cluster, TenantRecord tenant) {
  proto::SplitTimelineRequest request;
  request.set_timeline(tenant.timeline());
  request.set_new_shard_count(tenant.pending_shard_count());
  const Status status = co_await retry_until(Clock::now() + kRequestTimeout, [&]() -> Task<Status> {
    // An outdated record could recreate shards that were already retired.
    CO_ASSIGN_OR_RETURN(tenant, co_await cluster->read_active_tenant(tenant.name()));
    if (tenant.timeline() != request.timeline() || tenant.pending_shard_count() != request.new_shard_count())
      co_return absl::CancelledError("another operation has ended the split");
    // The new shards start from the uploaded layers, and computes wait while they replay the rest.
    CO_RETURN_IF_ERROR(co_await upload_ingested_pages(cluster, tenant, kRequestTimeout, kMaxReplayBytes));
    co_return (co_await cluster->call_any_pageserver<proto::Empty>(tenant, request, kRequestTimeout))
        .status();
  });
  co_return add_context(status, "the split continues in the background");
}

bool has_obsolete_shards(const TenantRecord& tenant) {
  return tenant.state() == TenantRecord::ACTIVE && tenant.pending_shard_count() == 0 &&
         !tenant.obsolete_shard_counts().empty() &&
         std::chrono::microseconds(get_unix_time_us() - tenant.split_at_us()) >= kRetirementDelay;
}

Task<Status> retire_shards(Cluster* cluster, std::string name) {
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await cluster->read_active_tenant(name));
  if (!has_obsolete_shards(tenant)) co_return OkStatus();
  CO_RETURN_IF_ERROR(
      co_await check_shards_are_unused(cluster, tenant, static_cast<int>(tenant.obsolete_shard_counts(0))));
  proto::RetireShardsRequest request;
  request.set_timeline(tenant.timeline());
  request.set_shard_count(tenant.obsolete_shard_counts(0));
  CO_RETURN_IF_ERROR(
      (co_await cluster->call_any_pageserver<proto::Empty>(tenant, request, kRequestTimeout)).status());
  const auto result = co_await cluster->modify_active_tenant(tenant, [&](TenantRecord& current) {
    auto& counts = *current.mutable_obsolete_shard_counts();
    if (!counts.empty() && counts[0] == request.shard_count()) counts.erase(counts.begin());
    return OkStatus();
  });
  co_return result.status();
}

}  // namespace baton::controller
