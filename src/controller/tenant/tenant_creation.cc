#include "controller/tenant/tenant_creation.h"

#include <absl/cleanup/cleanup.h>

#include <bit>

#include "catalog/extensions.h"
#include "catalog/tenant_size.h"
#include "common/crypto.h"
#include "common/postgres_version.h"
#include "consensus/quorum.h"
#include "controller/placement/placement.h"
#include "controller/recovery/catalog_backup.h"
#include "controller/tenant/branch_point.h"
#include "controller/tenant/deleted_tenants.h"
#include "controller/tenant/inherited_verifiers.h"
#include "controller/tenant/tenant_deletion.h"
#include "controller/tenant/tenant_options.h"
#include "protocol/pageserver.pb.h"
#include "runtime/metrics.h"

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

struct Creation {
  TenantRecord tenant;
  OptionalTenant source;
  proto::CreateTimelineRequest timeline_request;
  bool starts_at_end = false;
};

Status make_exists_error(const TenantRecord& tenant) {
  return make_error(
      StatusCode::kAlreadyExists, "tenant {:?} {}", tenant.name(),
      tenant.state() == TenantRecord::ACTIVE ? "already exists" : "is being created or deleted");
}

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
  // A source that never ran still has the passwords of an earlier timeline, which it may not accept itself.
  *branch.mutable_password_timelines() = source.password_timelines();
  branch.mutable_password_timelines()->MergeFrom(source.former_timelines());
  branch.add_password_timelines(source.timeline());
  branch.set_credentials_version(source.credentials_version());
  *branch.mutable_credentials_timelines() = source.credentials_timelines();
  branch.add_credentials_timelines(source.timeline());
}

/// Checks the request and places the tenant, without any side effect.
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
      free_bytes -= std::min(free_bytes, catalog::find_buffers_bytes(other).value_or(0));
  };
  for (const catalog::TenantPtr& other : cluster.node.catalog->list_tenants()) {
    if (!cluster.planned_tenants.contains(TimelineId(other->timeline()))) subtract_buffers(*other);
  }
  for (const auto& [timeline, other] : cluster.planned_tenants) subtract_buffers(other);
  return catalog::choose_default_buffers_bytes(free_bytes);
}

Task<StatusOr<Creation>> plan_creation(Cluster* cluster, proto::CreateTenantRequest request) {
  CO_RETURN_IF_ERROR(validate_tenant_name(request.name()));
  CO_RETURN_IF_ERROR(co_await cluster->refresh_catalog());
  Creation creation;
  if (request.is_undeletion()) {
    const catalog::TenantPtr existing = cluster->node.catalog->find_tenant(request.name());
    if (existing && existing->state() == TenantRecord::ACTIVE) co_return make_exists_error(*existing);
    CO_ASSIGN_OR_RETURN(creation.source, co_await find_deleted_tenant(cluster, request));
    request.set_keep_passwords(true);
    request.mutable_options()->set_replica_count(creation.source->replica_agents_size());
  } else if (!request.source_name().empty()) {
    CO_ASSIGN_OR_RETURN(creation.source, co_await cluster->read_active_tenant(request.source_name()));
  }
  if (creation.source) {
    CO_ASSIGN_OR_RETURN(creation.timeline_request,
                        co_await select_branch_point(cluster, *creation.source, request));
  }
  TenantRecord& tenant = creation.tenant = make_initial_record(request.name(), creation.source);
  if (creation.source && request.keep_passwords()) inherit_passwords(*creation.source, tenant);
  if (!request.is_undeletion() && catalog::preloads_library(tenant, "pg_cron"))
    (*tenant.mutable_settings())[catalog::kCronLaunchParameter] = "off";
  creation.starts_at_end = !request.has_source_lsn() && !request.has_source_time_us();
  if (creation.source && request.is_undeletion()) {
    tenant.set_id(catalog::get_tenant_id(*creation.source).value);
    tenant.set_source_name(creation.source->source_name());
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
  CO_RETURN_IF_ERROR(place_tenant(inventory, shard_count, tenant));
  if (tenant.keepers().members_size() < cluster->min_keeper_count) {
    co_return make_error(
        StatusCode::kFailedPrecondition,
        "cannot create tenant {:?} on {} keepers, fewer than min_keepers={}: start more keepers, or "
        "lower that controller setting to accept that one lost disk can lose commits",
        tenant.name(), tenant.keepers().members_size(), cluster->min_keeper_count);
  }
  tenant.set_default_buffers_bytes(choose_buffers_bytes(*cluster, tenant));
  CO_RETURN_IF_ERROR(apply_options(request.options(), inventory, tenant));
  co_return creation;
}

Task<Status> reserve_name(Cluster* cluster, TenantRecord tenant) {
  const catalog::TenantPtr previous = cluster->node.catalog->find_tenant(tenant.name());
  if (previous && is_abandoned(*cluster, *previous))
    CO_RETURN_IF_ERROR(co_await abandon_tenant(cluster, *previous));
  const auto result = co_await cluster->modify_tenant(tenant.name(), [&](OptionalTenant& current) {
    if (!current) current = tenant;
    return current->timeline() == tenant.timeline() ? OkStatus() : make_exists_error(*current);
  });
  co_return result.status();
}

Task<StatusOr<TenantRecord>> run_creation(Cluster* cluster, Creation creation) {
  TenantRecord& tenant = creation.tenant;
  CO_RETURN_IF_ERROR(co_await reserve_name(cluster, tenant));
  if (creation.source && creation.source->has_history_end()) {
    // While the name is reserved, no other request can undelete the tenant.
    proto::CreateTenantRequest selector;
    selector.set_name(tenant.name());
    selector.set_deleted_tenant_id(tenant.id());
    CO_ASSIGN_OR_RETURN(const TenantRecord latest, co_await find_deleted_tenant(cluster, selector));
    if (latest.timeline() != creation.source->timeline())
      co_return absl::CancelledError("the tenant was undeleted and deleted again meanwhile");
  }
  CO_RETURN_IF_ERROR(co_await retry_until(Clock::now() + kRetryTimeout, [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto timeline, co_await cluster->call_any_pageserver<proto::TimelineCreated>(
                                                 creation.source.value_or(tenant), creation.timeline_request,
                                                 kCreateTimelineTimeout));
    tenant.set_start_lsn(timeline.start_lsn());
    co_return OkStatus();
  }));
  if (creation.source && !tenant.password_timelines().empty())
    CO_RETURN_IF_ERROR(
        co_await inherit_verifiers(cluster, *creation.source, creation.starts_at_end, &tenant));
  CO_RETURN_IF_ERROR(
      co_await retry_until(Clock::now() + kRetryTimeout, [&] { return create_log(cluster, tenant); }));

  tenant.set_state(TenantRecord::ACTIVE);
  const auto activate = [&](OptionalTenant& current) {
    if (!current || current->timeline() != tenant.timeline() || current->state() == TenantRecord::DELETING) {
      return absl::CancelledError("another request cancelled the creation");
    }
    if (current->state() == TenantRecord::CREATING) current = tenant;
    return OkStatus();
  };
  CO_RETURN_IF_ERROR(co_await retry_until(Clock::now() + kRetryTimeout, [&]() -> Task<Status> {
    co_return (co_await cluster->modify_tenant(tenant.name(), activate)).status();
  }));
  co_return tenant;
}

}  // namespace

TenantRecord make_initial_record(const std::string& name, const OptionalTenant& source) {
  TenantRecord tenant;
  tenant.set_name(name);
  tenant.set_timeline(generate_random_id());
  tenant.set_id(tenant.timeline());
  tenant.set_postgres_major_version(source ? catalog::get_postgres_major_version(*source)
                                           : kPostgresMajorVersion);
  tenant.set_created_at_us(get_unix_time_us());
  tenant.set_retention_seconds(source ? source->retention_seconds() : kDefaultRetentionSeconds);
  tenant.set_suspend_after_seconds(source ? source->suspend_after_seconds() : kDefaultSuspendAfterSeconds);
  if (source) {
    tenant.set_source_name(source->name());
    tenant.set_log_quota_bytes(source->log_quota_bytes());
    tenant.set_size_bytes(source->size_bytes());
    tenant.set_cpu_weight(source->cpu_weight());
    tenant.set_memory_limit_bytes(source->memory_limit_bytes());
    tenant.set_default_buffers_bytes(source->default_buffers_bytes());
    *tenant.mutable_settings() = source->settings();
  }
  generate_passwords(tenant);
  return tenant;
}

Task<Status> create_log(Cluster* cluster, TenantRecord tenant) {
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

Task<StatusOr<TenantRecord>> create_tenant(Cluster* cluster, proto::CreateTenantRequest request) {
  const TimePoint start_time = Clock::now();
  CO_ASSIGN_OR_RETURN(const Creation creation, co_await plan_creation(cluster, request));
  const TimelineId timeline(creation.tenant.timeline());
  const BusyTimeline busy_timeline(*cluster, timeline);
  cluster->planned_tenants[timeline] = creation.tenant;
  const absl::Cleanup forget_plan = [&] { cluster->planned_tenants.erase(timeline); };
  CO_RETURN_IF_ERROR(co_await validate_settings(cluster, creation.tenant));
  // Only the backup tells a controller with an empty disk that an empty etcd has lost tenants.
  if (cluster->node.catalog->get_header().tenant_revision() == 0) {
    CO_RETURN_IF_ERROR(add_context((co_await back_up_catalog_now(cluster, {})).status(),
                                   "cannot back up the catalog before its first tenant"));
  }

  const StatusOr<TenantRecord> tenant = co_await run_creation(cluster, creation);
  if (tenant.ok()) {
    spdlog::info("created tenant {} with timeline {} in {} ms", request.name(), timeline,
                 to_milliseconds(Clock::now() - start_time));
    metrics::get_latency_histogram("baton_controller_create_seconds", "Duration of tenant creations")
        .Observe(to_seconds(Clock::now() - start_time));
    co_return tenant;
  }
  if (absl::IsAlreadyExists(tenant.status())) co_return tenant;
  // If this fails too, the repairer finds the abandoned record.
  (co_await discard_timeline(cluster, creation.tenant)).IgnoreError();
  co_return add_context(tenant.status(), fmt::format("cannot create tenant {:?}", request.name()));
}

bool is_abandoned(const Cluster& cluster, const TenantRecord& tenant, Duration max_duration) {
  if (tenant.state() == TenantRecord::ACTIVE || cluster.is_busy(TimelineId(tenant.timeline()))) return false;
  const std::string& controller_id = tenant.controller_id();
  return tenant.state() == TenantRecord::DELETING || controller_id == cluster.node.get_id() ||
         !cluster.is_live(controller_id) ||
         std::chrono::microseconds(get_unix_time_us() - tenant.created_at_us()) > max_duration;
}

}  // namespace baton::controller
