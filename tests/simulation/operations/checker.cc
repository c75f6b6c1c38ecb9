#include "simulation/operations/checker.h"

#include <map>

#include "catalog/token_key.h"
#include "controller/operation/audit_entry.h"
#include "simulation/operations/controller.h"

namespace baton::operation_simulation {

using proto::Deletion;
using proto::Operation;
using proto::TenantRecord;

void Checker::check_transaction(const std::vector<catalog::ConditionalWrite>& writes) {
  Operation operation;
  std::vector<Deletion> deletions;
  for (const auto& [key, value, revision] : writes) {
    if (key.starts_with(controller::kRunningOperationPrefix) || key.starts_with(controller::kOperationPrefix))
      operation =
          value ? decode_record<Operation>(*value) : world_.find_record<Operation>(key).value_or(Operation());
    if (key.starts_with(catalog::kDeletionPrefix) && value)
      deletions.push_back(decode_record<Deletion>(*value));
  }
  if (prints_trace_) {
    fmt::print("{} us: {}\n", world_.time_us, operation.ShortDebugString());
    for (const Deletion& deletion : deletions) fmt::print("    {}\n", deletion.ShortDebugString());
  }
  for (const Deletion& deletion : deletions) {
    // A purge covers every timeline of its tenant.
    if (operation.deletion().purges_history() && operation.actor().is_admin() && operation.is_committed())
      break;
    world_.check_invariant(deletion.tenant().state() != TenantRecord::CREATING ||
                               !world_.storage.timelines[deletion.tenant().timeline()].has_own_commit,
                           "a timeline with commits was discarded as unfinished");
  }
  const auto stored = world_.find_record<Operation>(controller::get_operation_key(operation.id()));
  if (stored && stored->takeover_count() > 0 && !world_.is_catalog_proven)
    world_.check_invariant(stored->is_committed() == operation.is_committed(),
                           "an operation of an unproven catalog has committed");
  if (is_etcd_restored) return;
  if (stored) {
    world_.check_invariant(stored->step() != Operation::DONE, "an operation has changed after its end");
    world_.check_invariant(operation.is_committed() || !stored->is_committed(), "a commit was reversed");
    if (operation.is_committed() && !stored->is_committed()) check_commit(*stored, operation);
  }
  for (const auto& [key, value, revision] : writes) {
    if (!key.starts_with(catalog::kTenantPrefix)) continue;
    check_tenant(operation, world_.find_record<TenantRecord>(key).value_or(TenantRecord()),
                 value ? decode_record<TenantRecord>(*value) : TenantRecord(), deletions);
  }
  for (const Deletion& deletion : deletions) check_deletion(operation, deletion);
  if (stored && operation.step() == Operation::DONE) {
    *operation.mutable_previous_record() =
        world_.find_record<Operation>(controller::kRunningOperationPrefix + operation.tenant_name())
            ->previous_record();
    check_operation(operation);
  }
}

void Checker::check_commit(const Operation& previous, const Operation& operation) {
  world_.check_invariant(!world_.refused_ids.contains(operation.id()), "a refused request has committed");
  const proto::Actor& actor = operation.actor();
  world_.check_invariant(
      operation.token_revision() == world_.get_revision(catalog::kTokenPrefix + actor.name()),
      "the request of a revoked token has committed");
  world_.check_invariant(
      operation.updated_at_us() - previous.updated_at_us() <= controller::kMaxInterruption.count(),
      "an operation has committed after a long interruption");
  world_.check_invariant(!operation.has_deletion() || actor.project().empty() ||
                             actor.project() == last_projects_[operation.tenant_id()],
                         "an actor has deleted or purged a tenant of another project");
}

void Checker::check_operation(const Operation& operation) {
  const TenantRecord& previous = operation.previous_record();
  if (operation.has_update() && operation.is_committed() &&
      absl::IsInvalidArgument(controller::get_error(operation))) {
    const auto settings =
        world_.find_record<TenantRecord>(catalog::get_tenant_key(previous.name()))->settings();
    world_.check_invariant(
        std::map<std::string, std::string>(settings.begin(), settings.end()) ==
            std::map<std::string, std::string>(previous.settings().begin(), previous.settings().end()),
        "refused settings have stayed");
  }
  if (operation.error_code() != 0) return;
  world_.check_invariant(operation.is_committed() || operation.has_split(),
                         "an operation has succeeded without a commit");
  if (operation.deletion().purges_history() && operation.actor().is_admin()) {
    for (const Deletion& deletion : world_.list_records<Deletion>(catalog::kDeletionPrefix)) {
      world_.check_invariant(
          deletion.tenant().id() != operation.tenant_id() || deletion.state() == proto::TIMELINE_PURGED,
          "a history has survived its purge");
    }
  } else if (operation.has_deletion() || operation.has_restore() || operation.has_recovery()) {
    world_.check_invariant(!world_.storage.timelines[previous.timeline()].accepts_writer(),
                           "an ended timeline still accepts a writer");
  }
}

void Checker::check_tenant(const Operation& operation, const TenantRecord& previous,
                           const TenantRecord& current, const std::vector<Deletion>& deletions) {
  const bool was_active = previous.state() == TenantRecord::ACTIVE;
  if (current.state() == TenantRecord::ACTIVE) {
    last_projects_[current.id()] = current.project();
    world_.check_invariant(world_.storage.timelines[current.timeline()].accepts_writer(),
                           "an active timeline has no log");
  }
  if (!was_active) return;
  const proto::Actor& actor = operation.actor();
  // Any operation may discard the timeline that an interrupted one has left.
  world_.check_invariant((!operation.is_committed() && operation.step() != Operation::RESERVED) ||
                             actor.project().empty() || actor.project() == previous.project(),
                         "an actor has changed a tenant of another project");
  if (current.timeline() != 0) {
    world_.check_invariant(current.id() == previous.id(), "a tenant was overwritten");
    world_.check_invariant(current.size_bytes() >= previous.size_bytes(),
                           "a change by the repairer was lost");
    world_.check_invariant(current.shards_size() == previous.shards_size() ||
                               std::cmp_equal(current.shards_size(), operation.split().new_shard_count()),
                           "the shard count is not the requested one");
    world_.check_invariant(actor.is_admin() || current.retention_seconds() >= previous.retention_seconds(),
                           "a token has shortened a retention at once");
  }
  if (current.timeline() == previous.timeline()) return;

  const proto::DeleteTenantRequest& request = operation.deletion();
  world_.check_invariant(!previous.is_protected() || operation.has_recovery(),
                         "a protected timeline has ended");
  world_.check_invariant(
      !request.has_expected_timeline() || request.expected_timeline() == previous.timeline(),
      "a deletion has ended another timeline than the expected one");
  world_.check_invariant(!request.has_tenant_id() || request.tenant_id() == previous.id(),
                         "a deletion has selected another id");
  const auto deletion = std::ranges::find(deletions, previous.timeline(),
                                          [](const Deletion& entry) { return entry.tenant().timeline(); });
  if (deletion == deletions.end()) return world_.check_invariant(false, "an ended timeline has no record");
  world_.check_invariant((deletion->tenant().state() == TenantRecord::DELETING) == operation.has_deletion(),
                         "a record confuses a deletion with a restore");
  if (operation.has_deletion()) last_deleted_ids_[previous.name()] = previous.id();
  if (operation.has_recovery() || (request.purges_history() && actor.is_admin())) return;
  world_.check_invariant(deletion->state() == proto::TIMELINE_SEALED, "an ended history is not retained");
  world_.check_invariant(world_.storage.timelines[previous.timeline()].has_saved_unlogged_relations,
                         "a history lacks its unlogged relations");
}

void Checker::check_deletion(const Operation& operation, const Deletion& deletion) {
  const TenantRecord& record = deletion.tenant();
  const auto previous = world_.find_record<Deletion>(catalog::get_deletion_key(record));
  if (!previous)
    return world_.check_invariant(!world_.storage.timelines[record.timeline()].has_tombstone,
                                  "a purged timeline has returned");
  world_.check_invariant(deletion.state() >= previous->state(), "a timeline's state has gone back");
  if (deletion.state() != proto::TIMELINE_PURGED)
    return world_.check_invariant(record.history_end().lsn() >= previous->tenant().history_end().lsn(),
                                  "a history's end has gone back");
  if (operation.id() == 0) return;
  const proto::DeleteTenantRequest& request = operation.deletion();
  world_.check_invariant(
      request.purges_history() && operation.actor().is_admin() && record.id() == operation.tenant_id(),
      "a history was purged without a request for its tenant");
  const auto active = world_.find_record<TenantRecord>(catalog::get_tenant_key(record.name()));
  world_.check_invariant(!active || active->id() != record.id(), "a history of an active tenant was purged");
  if (request.has_tenant_id())
    return world_.check_invariant(request.tenant_id() == record.id(), "a purge has selected another id");
  world_.check_invariant(last_deleted_ids_[record.name()] == record.id(),
                         "a repeated purge has selected an earlier tenant");
}

void Checker::check_histories() {
  const auto check_timeline = [&](const TenantRecord& record) {
    const TimelineData& data = world_.storage.timelines[record.timeline()];
    world_.check_invariant(data.get_readable_lsn() == data.acknowledged_lsn,
                           "an acknowledged commit is not readable");
    const uint64_t end_lsn = record.history_end().lsn();
    world_.check_invariant(end_lsn == 0 || end_lsn == data.acknowledged_lsn,
                           "a history ends before a commit");
  };
  for (const TenantRecord& tenant : world_.list_records<TenantRecord>(catalog::kTenantPrefix)) {
    if (tenant.state() == TenantRecord::ACTIVE) check_timeline(tenant);
  }
  for (const Deletion& deletion : world_.list_records<Deletion>(catalog::kDeletionPrefix)) {
    if (deletion.state() != proto::TIMELINE_PURGED) check_timeline(deletion.tenant());
  }
}

void Checker::check_quiescence() {
  world_.check_invariant(world_.read_prefix(controller::kRunningOperationPrefix).entries.empty(),
                         "a tenant is still locked");
  const auto entries = world_.list_records<proto::AuditEntry>(controller::kAuditPrefix);
  for (const Operation& operation : world_.list_records<Operation>(controller::kOperationPrefix)) {
    world_.check_invariant(operation.step() == Operation::DONE, "an operation has not ended");
    world_.check_invariant(std::ranges::count(entries, operation.id(), &proto::AuditEntry::id) ==
                               (operation.is_refused() ? 0 : 1),
                           "an operation has not exactly one audit entry");
  }
  std::set<uint64_t> named_timelines;
  for (const TenantRecord& tenant : world_.list_records<TenantRecord>(catalog::kTenantPrefix)) {
    named_timelines.insert(tenant.timeline());
    world_.check_invariant(tenant.state() == TenantRecord::ACTIVE && !tenant.has_pending_successor() &&
                               tenant.pending_shard_count() == 0,
                           "a record is unfinished");
  }
  for (const Deletion& deletion : world_.list_records<Deletion>(catalog::kDeletionPrefix))
    named_timelines.insert(deletion.tenant().timeline());
  for (const auto& [timeline, data] : world_.storage.timelines)
    world_.check_invariant(data.uploaded_lsn == 0 || data.has_tombstone || named_timelines.contains(timeline),
                           "no record names a stored timeline");
}

}  // namespace baton::operation_simulation
