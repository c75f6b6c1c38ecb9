#include "simulation/operations/controller.h"

#include "controller/tenant/retention.h"

namespace baton::operation_simulation {
namespace {

using controller::Effect;
using proto::Deletion;
using proto::TenantRecord;

const Process kNetwork;

std::vector<controller::DeletionState> assess_deletions(const World& world) {
  std::vector<catalog::TenantPtr> tenants;
  for (const TenantRecord& tenant : world.list_records<TenantRecord>(catalog::kTenantPrefix))
    tenants.push_back(std::make_shared<TenantRecord>(tenant));
  return controller::assess_retention(world.list_records<Deletion>(catalog::kDeletionPrefix), tenants,
                                      world.time_us);
}

/// Mirrors controller/tenant/timeline_lifecycle.cc. Returns the transaction of one timeline's next step.
std::vector<catalog::ConditionalWrite> advance_timeline(World& world) {
  const std::vector<controller::DeletionState> states = assess_deletions(world);
  std::vector<catalog::ConditionalWrite> writes;
  if (states.empty()) return writes;
  const auto add_write = [&](const Deletion& record) {
    const std::string key = catalog::get_deletion_key(record.tenant());
    writes.push_back({key, encode_stored_message(record), world.keys.at(key).revision});
  };
  auto [deletion, is_retained] = states[world.draw_below(states.size())];
  const uint64_t timeline = deletion.tenant().timeline();
  if (deletion.state() != proto::TIMELINE_SEALED) world.storage.drop_copies(timeline);
  if (deletion.state() == proto::TIMELINE_PURGED) {
    world.storage.timelines[timeline].uploaded_lsn = 0;
    world.storage.timelines[timeline].has_tombstone = true;
    // As in resume_deletions, no record is removed while one that depends on its retention has yet to expire.
    if (std::ranges::any_of(states, [](const auto& state) {
          return !state.is_retained && state.deletion.tenant().has_history_end();
        }))
      return writes;
    add_write(deletion);
    writes.back().value.reset();
  } else if (!is_retained) {
    for (Deletion& earlier : controller::list_unmarked_predecessors(states, deletion.tenant())) {
      controller::mark_predecessor(deletion.tenant(), earlier);
      add_write(earlier);
    }
    controller::mark_purged(deletion);
    add_write(deletion);
  } else if (deletion.state() == proto::TIMELINE_SEALED) {
    const StatusOr<uint64_t> end_lsn = world.storage.seal_log(timeline);
    if (!end_lsn.ok()) return writes;
    deletion.mutable_tenant()->mutable_history_end()->set_lsn(*end_lsn);
    world.storage.ingest_wal(timeline, kPageServerIds[0], world.draw_percent(70));
    if (controller::assess_archive(deletion.tenant(), world.storage.collect_evidence(deletion.tenant()))
            .is_archived())
      deletion.set_state(proto::TIMELINE_ARCHIVED);
    add_write(deletion);
  }
  return writes;
}

}  // namespace

Controller::Controller(World& world, Directory& directory, const std::string& id)
    : world_(world), directory_(directory), executor_(*this, id) {
  directory[id] = this;
  spawn(world.context->get_executor(), reconcile_operations());
  spawn(world.context->get_executor(), advance_timelines());
}

Task<> Controller::submit_operation(proto::Operation operation) {
  const Status status = (co_await executor_.submit_operation(operation)).status();
  if (!status.ok() && !absl::IsUnavailable(status) && !absl::IsUnauthenticated(status))
    world_.refused_ids.insert(operation.id());
}

Task<Status> Controller::send_message() {
  co_await world_.sleep_for(
      this, std::chrono::microseconds(1 + world_.draw_below(world_.draw_percent(5) ? 400'000 : 5'000)));
  co_return world_.draw_percent(world_.failure_percent) ? absl::UnavailableError("a message was lost")
                                                        : OkStatus();
}

Task<StatusOr<std::optional<catalog::KeyValue>>> Controller::read_key(std::string key) {
  CO_RETURN_IF_ERROR(co_await send_message());
  co_return world_.keys.contains(key) ? std::optional(world_.keys.at(key)) : std::nullopt;
}

Task<StatusOr<catalog::KeyRange>> Controller::read_prefix(std::string prefix) {
  CO_RETURN_IF_ERROR(co_await send_message());
  co_return world_.read_prefix(prefix);
}

Task<Status> Controller::commit_writes(std::vector<catalog::ConditionalWrite> writes,
                                       std::vector<catalog::RevisionCondition> conditions) {
  if (const Status status = co_await send_message(); !status.ok()) {
    if (world_.draw_percent(50)) spawn(world_.context->get_executor(), commit_later(writes, conditions));
    co_return status;
  }
  const Status status = world_.commit_writes(writes, conditions);
  CO_RETURN_IF_ERROR(co_await send_message());
  co_return status;
}

Task<> Controller::commit_later(std::vector<catalog::ConditionalWrite> writes,
                                std::vector<catalog::RevisionCondition> conditions) {
  co_await world_.sleep_for(
      &kNetwork, std::chrono::milliseconds(world_.draw_below(world_.draw_percent(50) ? 200 : 8000)));
  world_.commit_writes(writes, conditions).IgnoreError();
}

Task<bool> Controller::is_executor_running(proto::Operation operation) {
  if (!(co_await send_message()).ok()) co_return false;
  const Controller& other = *directory_.at(operation.controller_id());
  co_return other.resume_time_us <= world_.time_us&& other.executor_.is_running(operation.executor_id());
}

Task<Status> Controller::run_effect(Effect effect, const controller::Records* records,
                                    controller::Observations* observations) {
  if (world_.draw_percent(world_.failure_percent)) co_await world_.sleep_for(this, 12s);
  CO_RETURN_IF_ERROR(co_await send_message());
  const Status status = apply_effect(effect, *records, *observations);
  CO_RETURN_IF_ERROR(co_await send_message());
  co_return status;
}

Status Controller::apply_effect(Effect effect, const controller::Records& records,
                                controller::Observations& observations) {
  Storage& storage = world_.storage;
  const uint64_t timeline = observations.plan.timeline();
  switch (effect) {
    case Effect::kProveCatalog:
      return world_.is_catalog_proven ? OkStatus() : absl::UnavailableError("etcd may be an older copy");
    case Effect::kCheckLogIsUnused:
      return storage.call_keepers(controller::find_unfinished_timeline(*records.tenant)->timeline(),
                                  [](const auto& log) { return !log.has_term && !log.is_deleted; });
    case Effect::kPlan:
      observations.inventory.emplace(std::vector<catalog::NodePtr>(),
                                     [](const std::string&) { return controller::NodeHealth(); });
      return plan_timeline(records, observations);
    case Effect::kCreateTimeline: {
      RETURN_IF_ERROR(storage.check_bucket());
      const uint64_t end_lsn =
          observations.source ? storage.timelines[observations.source->timeline()].get_readable_lsn() : 1;
      if (end_lsn == 0) return absl::NotFoundError("the source was purged");
      observations.plan.set_start_lsn(1 + world_.draw_below(end_lsn));
      storage.timelines[timeline].acknowledged_lsn = storage.timelines[timeline].uploaded_lsn =
          observations.plan.start_lsn();
      return OkStatus();
    }
    case Effect::kCreateLog:
      return storage.create_log(timeline);
    case Effect::kSaveUnloggedRelations:
      storage.timelines[records.tenant->timeline()].has_saved_unlogged_relations = true;
      return OkStatus();
    case Effect::kStopWriters:
      return storage.seal_log(records.operation.previous_record().timeline()).status();
    case Effect::kAwaitOptions:
      return std::ranges::any_of(records.tenant->settings(),
                                 [](const auto& entry) { return entry.second == kFatalValue; })
                 ? absl::InvalidArgumentError("the compute has exited")
                 : OkStatus();
    case Effect::kSplitManifests:
      return storage.check_bucket();
    default:
      return OkStatus();
  }
}

Status Controller::plan_timeline(const controller::Records& records, controller::Observations& observations) {
  const proto::Operation& operation = records.operation;
  TenantRecord& plan = observations.plan;
  plan.set_name(operation.tenant_name());
  plan.set_timeline(generate_id());
  plan.set_id(plan.timeline());
  plan.set_project(operation.actor().project());
  plan.set_retention_seconds(world_.draw_percent(80) ? 1'000'000 : 20);
  for (const std::string& id : kKeeperIds) plan.mutable_keepers()->add_members()->set_id(id);
  observations.source = records.tenant;
  if (!operation.creation().source_name().empty()) {
    observations.source =
        world_.find_record<TenantRecord>(catalog::get_tenant_key(operation.creation().source_name()));
  } else if (operation.creation().is_undeletion()) {
    for (const TenantRecord& deleted : controller::select_deleted_tenants(assess_deletions(world_))) {
      if (deleted.name() == plan.name()) observations.source = deleted;
    }
    if (!observations.source) return absl::NotFoundError("no deleted tenant has the name");
    if (!plan.project().empty() && plan.project() != observations.source->project())
      return absl::NotFoundError("the deleted tenant belongs to another project");
    plan.set_project(observations.source->project());
    *plan.mutable_former_timelines() = observations.source->former_timelines();
    plan.add_former_timelines(observations.source->timeline());
  }
  plan.add_shards()->mutable_pageservers()->Assign(kPageServerIds.begin(), kPageServerIds.end());
  if (observations.source) *plan.mutable_shards() = observations.source->shards();
  if (observations.source && observations.source->name() == plan.name())
    plan.set_id(observations.source->id());
  return OkStatus();
}

Task<> Controller::reconcile_operations() {
  while (true) {
    co_await world_.sleep_for(this, 1s);
    // Several controllers can consider themselves the leader.
    const bool is_leader = directory_.begin()->second == this || world_.draw_percent(world_.failure_percent);
    (co_await executor_.resume_operations(is_leader)).IgnoreError();
    for (const TenantRecord& tenant : world_.list_records<TenantRecord>(catalog::kTenantPrefix)) {
      const auto operation = controller::derive_operation(tenant, world_.time_us);
      if (operation && is_leader) co_await submit_operation(*operation);
    }
  }
}

Task<> Controller::advance_timelines() {
  while (true) {
    co_await world_.sleep_for(this, 700ms);
    if (!world_.is_catalog_proven) continue;
    const std::vector<catalog::ConditionalWrite> writes = advance_timeline(world_);
    if (!writes.empty()) (co_await commit_writes(writes, {})).IgnoreError();
  }
}

}  // namespace baton::operation_simulation
