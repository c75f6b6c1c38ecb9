#include "controller/tenant/tenant_split.h"

#include "controller/placement/placement.h"
#include "controller/recovery/serving_nodes.h"
#include "controller/tenant/tenant_flush.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kRequestTimeout = 60s;
constexpr Duration kKeeperTimeout = 3s;
/// Obsolete shards serve computes that have not yet learned of the split.
constexpr Duration kRetirementDelay = 30s;

/// Shard i + count starts on the page servers of shard i, which have its files; balancing moves it later.
Task<StatusOr<TenantRecord>> activate_shards(Cluster* cluster, TenantRecord tenant) {
  proto::SplitTimelineRequest request;
  request.set_timeline(tenant.timeline());
  request.set_new_shard_count(tenant.pending_shard_count());
  CO_RETURN_IF_ERROR(co_await retry_until(Clock::now() + kRequestTimeout, [&]() -> Task<Status> {
    // The new shards start from the uploaded layers, and computes wait while they replay the rest.
    CO_RETURN_IF_ERROR(co_await upload_ingested_pages(cluster, tenant, kRequestTimeout));
    co_return (co_await cluster->call_any_pageserver<proto::Empty>(tenant, request, kRequestTimeout))
        .status();
  }));
  co_return co_await cluster->modify_active_tenant(tenant, [&](TenantRecord& current) {
    if (current.pending_shard_count() != request.new_shard_count()) return OkStatus();
    const auto shards = current.shards();
    current.mutable_shards()->MergeFrom(shards);
    current.add_obsolete_shard_counts(shards.size());
    current.set_split_at_us(get_unix_time_us());
    current.clear_pending_shard_count();
    return OkStatus();
  });
}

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

Task<StatusOr<TenantRecord>> retire_shards(Cluster* cluster, TenantRecord tenant) {
  CO_RETURN_IF_ERROR(
      co_await check_shards_are_unused(cluster, tenant, static_cast<int>(tenant.obsolete_shard_counts(0))));
  proto::RetireShardsRequest request;
  request.set_timeline(tenant.timeline());
  request.set_shard_count(tenant.obsolete_shard_counts(0));
  CO_RETURN_IF_ERROR(
      (co_await cluster->call_any_pageserver<proto::Empty>(tenant, request, kRequestTimeout)).status());
  co_return co_await cluster->modify_active_tenant(tenant, [&](TenantRecord& current) {
    auto& counts = *current.mutable_obsolete_shard_counts();
    if (!counts.empty() && counts[0] == request.shard_count()) counts.erase(counts.begin());
    return OkStatus();
  });
}

}  // namespace

Task<StatusOr<proto::Empty>> split_tenant(Cluster* cluster, proto::SplitTenantRequest request) {
  CO_ASSIGN_OR_RETURN(TenantRecord tenant, co_await cluster->read_active_tenant(request.name()));
  const uint32_t new_count = 2 * tenant.shards_size();
  if (request.new_shard_count() > new_count) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "new_shard_count={} is more than twice the {} shards of tenant {:?}",
                         request.new_shard_count(), tenant.shards_size(), tenant.name());
  }
  if (request.new_shard_count() != 0 && std::cmp_less_equal(request.new_shard_count(), tenant.shards_size()))
    co_return proto::Empty();
  if (new_count > kMaxShardCount) {
    co_return make_error(StatusCode::kInvalidArgument, "tenant {:?} already has the maximum of {} shards",
                         tenant.name(), kMaxShardCount);
  }
  CO_RETURN_IF_ERROR(co_await prepare_manifests_for_copy(cluster, tenant));
  const BusyTimeline busy_timeline(*cluster, TimelineId(tenant.timeline()));
  CO_ASSIGN_OR_RETURN(tenant, co_await cluster->modify_active_tenant(tenant, [&](TenantRecord& current) {
    if (std::cmp_less(current.shards_size(), new_count)) current.set_pending_shard_count(new_count);
    return OkStatus();
  }));
  if (tenant.pending_shard_count() == 0) co_return proto::Empty();
  const StatusOr<TenantRecord> result = co_await activate_shards(cluster, tenant);
  if (!result.ok()) co_return add_context(result.status(), "the split continues in the background");
  spdlog::info("tenant {} has {} shards", tenant.name(), result->shards_size());
  co_return proto::Empty();
}

bool has_unfinished_split(const Cluster& cluster, const TenantRecord& tenant) {
  if (tenant.state() != TenantRecord::ACTIVE || cluster.is_busy(TimelineId(tenant.timeline()))) return false;
  return tenant.pending_shard_count() != 0 ||
         (!tenant.obsolete_shard_counts().empty() &&
          std::chrono::microseconds(get_unix_time_us() - tenant.split_at_us()) >= kRetirementDelay);
}

Task<Status> resume_split(Cluster* cluster, TenantRecord cached_tenant) {
  // An outdated record could recreate shards that were already retired.
  CO_ASSIGN_OR_RETURN(const TenantRecord tenant, co_await cluster->read_active_tenant(cached_tenant.name()));
  if (!has_unfinished_split(*cluster, tenant)) co_return OkStatus();
  co_return (co_await (tenant.pending_shard_count() != 0 ? activate_shards : retire_shards)(cluster, tenant))
      .status();
}

}  // namespace baton::controller
