#include "controller/tenant/tenant_split.h"

#include "controller/placement/placement.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr Duration kRequestTimeout = 60s;
/// Obsolete shards serve computes that have not yet learned of the split.
constexpr Duration kRetirementDelay = 30s;

/// Shard i + count starts on the page servers of shard i, which have its files; balancing moves it later.
Task<StatusOr<TenantRecord>> activate_shards(Cluster* cluster, TenantRecord tenant) {
  proto::SplitTimelineRequest request;
  request.set_timeline(tenant.timeline());
  request.set_new_shard_count(tenant.pending_shard_count());
  CO_RETURN_IF_ERROR(co_await retry_until(Clock::now() + kRequestTimeout, [&]() -> Task<Status> {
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

Task<StatusOr<TenantRecord>> retire_shards(Cluster* cluster, TenantRecord tenant) {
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
