#include "controller/tenant/tenant_creation.h"

#include <bit>

#include "catalog/extensions.h"
#include "catalog/tenant_size.h"
#include "common/cluster_time.h"
#include "common/crypto.h"
#include "common/postgres_version.h"
#include "consensus/quorum.h"
#include "controller/placement/placement.h"
#include "controller/recovery/catalog_backup.h"
#include "controller/tenant/branch_point.h"
#include "controller/tenant/deleted_tenants.h"
#include "controller/tenant/inherited_verifiers.h"
#include "controller/tenant/tenant_options.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr uint64_t kDefaultRetentionSeconds = 7 * 24 * 3600;
constexpr uint64_t kDefaultSuspendAfterSeconds = 5 * 60;
/// How long each step repeats after transient errors.
constexpr Duration kRetryTimeout = 10s;
/// The first creation runs initdb.
constexpr Duration kCreateTimelineTimeout = 90s;
constexpr Duration kCreateLogTimeout = 5s;

StatusOr<uint32_t> get_shard_count(const proto::CreateTenantRequest& request, const OptionalTenant& source) {
  const uint32_t min_count = source ? source->shards_size() : 1;
  const uint32_t count = request.shard_count() == 0 ? min_count : request.shard_count();
  if (std::has_single_bit(count) && count >= min_count && count <= kMaxShardCount) return count;
  return make_error(StatusCode::kInvalidArgument, "shard_count={} is not a power of two between {} and {}",
                    count, min_count, kMaxShardCount);
}

void inherit_passwords(const TenantRecord& source, TenantRecord& branch) {
  branch.set_owner_password(source.owner_password());
  branch.set_admin_password(source.admin_password());
  *branch.mutable_former_passwords() = source.former_passwords();
  // A source that never ran still has the passwords of an earlier timeline, which it may not accept itself.
  std::set<uint64_t> timelines(source.password_timelines().begin(), source.password_timelines().end());
  timelines.insert(source.former_timelines().begin(), source.former_timelines().end());
  timelines.insert(source.timeline());
  branch.mutable_password_timelines()->Assign(timelines.begin(), timelines.end());
  branch.set_credentials_version(source.credentials_version());
  *branch.mutable_credentials_timelines() = source.credentials_timelines();
  branch.add_credentials_timelines(source.timeline());
}

/// The result fits every candidate agent, and shrinks with the buffers of the tenants that prefer the same
/// one.
uint64_t choose_buffers_bytes(const Cluster& cluster, const TenantRecord& tenant) {
  uint64_t free_bytes = 0;
  for (const std::string& agent_id : tenant.agents()) {
    const catalog::NodePtr agent = cluster.node.catalog->find_node(agent_id);
    if (agent && (free_bytes == 0 || agent->capacity_bytes() < free_bytes))
      free_bytes = agent->capacity_bytes();
  }
  const auto subtract_buffers = [&](const TenantRecord& other) {
    if (free_bytes != 0 && !other.agents().empty() && other.agents(0) == tenant.agents(0))
      free_bytes -= std::min(free_bytes, catalog::find_min_buffers_bytes(other).value_or(0));
  };
  for (const catalog::TenantPtr& other : cluster.node.catalog->list_tenants()) {
    if (!cluster.planned_tenants.contains(TimelineId(other->timeline()))) subtract_buffers(*other);
  }
  for (const auto& [timeline, other] : cluster.planned_tenants) subtract_buffers(other);
  return catalog::choose_default_buffers_bytes(free_bytes);
}

/// A nonempty `project` is that of the actor. Has no side effect.
Task<Status> plan_record(Cluster* cluster, proto::CreateTenantRequest request, std::string project,
                         Observations* observations) {
  CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  Observations& creation = *observations;
  if (request.is_undeletion()) {
    CO_ASSIGN_OR_RETURN(creation.source, co_await find_deleted_tenant(cluster, request, project));
    request.set_keep_passwords(true);
    request.mutable_options()->set_replica_count(creation.source->replica_agents_size());
  } else if (!request.source_name().empty()) {
    CO_ASSIGN_OR_RETURN(creation.source, co_await cluster->read_active_tenant(request.source_name()));
    if (!project.empty() && creation.source->project() != project)
      co_return make_missing_tenant_error(request.source_name());
  }
  if (creation.source) {
    CO_ASSIGN_OR_RETURN(creation.timeline_request,
                        co_await select_branch_point(cluster, *creation.source, request));
  }
  TenantRecord& tenant = creation.plan = make_initial_record(request.name(), creation.source);
  if (!project.empty()) tenant.set_project(project);
  if (creation.source && request.keep_passwords()) inherit_passwords(*creation.source, tenant);
  if (!request.is_undeletion() && catalog::preloads_library(tenant, "pg_cron"))
    (*tenant.mutable_settings())[catalog::kCronLaunchParameter] = "off";
  if (creation.source && request.is_undeletion()) {
    tenant.set_id(catalog::get_tenant_id(*creation.source).value);
    tenant.set_source_name(creation.source->source_name());
    // A tenant from a backup can be protected.
    tenant.set_is_protected(creation.source->is_protected());
    // A past expiry would delete the tenant at once.
    if (creation.source->expires_at_us() > get_cluster_time_us())
      tenant.set_expires_at_us(creation.source->expires_at_us());
    tenant.set_restored_lsn(creation.source->restored_lsn());
    *tenant.mutable_restored_end_lsns() = creation.source->restored_end_lsns();
    *tenant.mutable_former_timelines() = creation.source->former_timelines();
    tenant.add_former_timelines(creation.source->timeline());
    *tenant.mutable_parent_timelines() = creation.source->parent_timelines();
    (*tenant.mutable_parent_timelines())[tenant.timeline()] = creation.timeline_request.source_timeline();
  }
  tenant.set_controller_id(cluster->node.get_id());
  CO_ASSIGN_OR_RETURN(const uint32_t shard_count, get_shard_count(request, creation.source));
  creation.timeline_request.set_timeline(tenant.timeline());
  creation.timeline_request.set_shard_count(shard_count);

  Inventory inventory = cluster->make_inventory();
  // The memory decides the candidates, and these the replicas' agents.
  proto::TenantOptions replica_options;
  replica_options.set_replica_count(request.options().replica_count());
  request.mutable_options()->clear_replica_count();
  CO_RETURN_IF_ERROR(apply_options(request.options(), inventory, tenant));
  CO_RETURN_IF_ERROR(place_tenant(inventory, shard_count, tenant));
  if (tenant.keepers().members_size() < cluster->min_keeper_count) {
    co_return make_error(
        StatusCode::kFailedPrecondition,
        "cannot create tenant {:?} on {} keepers, fewer than min_keepers={}: start more keepers, or "
        "lower that controller setting to accept that one lost disk can lose commits",
        tenant.name(), tenant.keepers().members_size(), cluster->min_keeper_count);
  }
  tenant.set_default_buffers_bytes(choose_buffers_bytes(*cluster, tenant));
  co_return apply_options(replica_options, inventory, tenant);
}

Task<Status> attempt_to_create_log(Cluster* cluster, TenantRecord tenant) {
  proto::CreateLogRequest request;
  request.set_timeline(tenant.timeline());
  request.set_start_lsn(tenant.start_lsn());
  *request.mutable_configuration() = tenant.keepers();
  request.set_is_new(true);
  const NodeIds keeper_ids = list_ids(tenant.keepers().members());
  consensus::QuorumView view(tenant.keepers());
  std::vector<Status> errors;
  for (const auto& state :
       co_await cluster->call_live_nodes<proto::LogState>(keeper_ids, request, kCreateLogTimeout)) {
    state.ok() ? view.update_state(*state) : errors.push_back(state.status());
  }
  if (view.has_quorum([](const proto::LogState&) { return true; })) co_return OkStatus();
  co_return make_error(StatusCode::kUnavailable, "no quorum of keepers created the log: {}",
                       fmt::join(errors, "; "));
}

}  // namespace

TenantRecord make_initial_record(const std::string& name, const OptionalTenant& source) {
  TenantRecord tenant;
  tenant.set_name(name);
  tenant.set_timeline(generate_random_id());
  tenant.set_id(tenant.timeline());
  tenant.set_postgres_major_version(source ? catalog::get_postgres_major_version(*source)
                                           : kPostgresMajorVersion);
  tenant.set_created_at_us(get_cluster_time_us());
  tenant.set_retention_seconds(source ? source->retention_seconds() : kDefaultRetentionSeconds);
  tenant.set_suspend_after_seconds(source ? source->suspend_after_seconds() : kDefaultSuspendAfterSeconds);
  if (source) {
    tenant.set_source_name(source->name());
    tenant.set_project(source->project());
    tenant.set_log_quota_bytes(source->log_quota_bytes());
    tenant.set_size_bytes(source->size_bytes());
    tenant.set_cpu_weight(source->cpu_weight());
    tenant.set_memory_limit_bytes(source->memory_limit_bytes());
    tenant.set_min_memory_bytes(source->min_memory_bytes());
    tenant.set_storage_quota_bytes(source->storage_quota_bytes());
    tenant.set_default_buffers_bytes(source->default_buffers_bytes());
    *tenant.mutable_settings() = source->settings();
  }
  generate_passwords(tenant);
  return tenant;
}

Task<Status> plan_creation(Cluster* cluster, const Records* records, Observations* observations) {
  const proto::Operation& operation = records->operation;
  CO_RETURN_IF_ERROR(
      co_await plan_record(cluster, operation.creation(), operation.actor().project(), observations));
  const TimelineId timeline(observations->plan.timeline());
  cluster->planned_tenants[timeline] = observations->plan;
  observations->placement_guard = {cluster,
                                   [timeline](Cluster* owner) { owner->planned_tenants.erase(timeline); }};
  CO_RETURN_IF_ERROR(
      co_await validate_settings(cluster, observations->plan, observations->source.value_or(TenantRecord())));
  // Only the backup tells a controller with an empty disk that an empty etcd has lost tenants.
  if (cluster->node.catalog->get_header().tenant_revision() != 0) co_return OkStatus();
  co_return add_context((co_await back_up_catalog_now(cluster, {})).status(),
                        "cannot back up the catalog before its first tenant");
}

Task<Status> create_first_timeline(Cluster* cluster, const Records* /*records*/, Observations* observations) {
  TenantRecord& tenant = observations->plan;
  const Status status = co_await retry_until(Clock::now() + kRetryTimeout, [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto timeline, co_await cluster->call_any_pageserver<proto::TimelineCreated>(
                                                 observations->source.value_or(tenant),
                                                 observations->timeline_request, kCreateTimelineTimeout));
    tenant.set_start_lsn(timeline.start_lsn());
    tenant.set_family(timeline.family());
    *tenant.mutable_origin() = timeline.origin();
    co_return OkStatus();
  });
  co_return add_context(status, fmt::format("cannot create tenant {:?}", tenant.name()));
}

Task<Status> read_source_verifiers(Cluster* cluster, const Records* records, Observations* observations) {
  if (observations->plan.password_timelines().empty()) co_return OkStatus();
  const proto::CreateTenantRequest& request = records->operation.creation();
  const bool starts_at_end = !request.has_source_lsn() && !request.has_source_time_us();
  co_return co_await inherit_verifiers(cluster, *observations->source, starts_at_end, &observations->plan);
}

Task<Status> create_log(Cluster* cluster, TenantRecord tenant) {
  return retry_until(Clock::now() + kRetryTimeout,
                     std::bind_front(attempt_to_create_log, cluster, std::move(tenant)));
}

}  // namespace baton::controller
