#include "controller/recovery/catalog_restoration.h"

#include "catalog/lineage.h"
#include "consensus/election.h"
#include "consensus/membership.h"
#include "controller/operation/executor.h"
#include "controller/operation/requests.h"
#include "controller/placement/placement.h"
#include "controller/recovery/catalog_backup.h"
#include "controller/tenant/deletion_records.h"
#include "controller/tenant/retention_clock.h"
#include "controller/tenant/tenant_creation.h"
#include "controller/tenant/tenant_options.h"
#include "node/catalog_peers.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

void end_history_now(TenantRecord& tenant) {
  tenant.mutable_history_end()->set_time_us(get_cluster_time_us());
  tenant.mutable_history_end()->set_retention_start_us(get_latest_time_us());
}

constexpr Duration kRequestTimeout = 5s;
/// Each restoration starts owner epochs at a multiple of 2^32, above any that the lost catalog had.
constexpr int kOwnerEpochShift = 32;
constexpr std::string_view kRetainedHistoryCorrection =
    "was deleted or restored after the backup; its former history is retained";

/// What the keepers report about one log.
struct LogReport {
  proto::Configuration configuration;
  uint64_t start_lsn = 0;
  uint64_t credentials_version = 0;
  int keeper_count = 0;
  bool is_sealed = false;
  bool has_term = false;
};

void mark_reinstated(TenantRecord& record) {
  record.set_reinstated_timeline(record.timeline());
  if (record.has_abandoned_record()) mark_reinstated(*record.mutable_abandoned_record());
  if (record.has_pending_successor()) mark_reinstated(*record.mutable_pending_successor());
}

/// Returns the revision of the last change of tenants that both copies have, or 0 if none is known.
int64_t find_last_common_revision(const proto::CatalogSnapshot& left, const proto::CatalogSnapshot& right) {
  int64_t common_revision = 0;
  for (const auto& [id, revision] : left.lineage()) {
    // All writers of earlier releases share id 0.
    if (id != 0 && right.lineage().contains(id))
      common_revision = std::max(common_revision, std::min(revision, right.lineage().at(id)));
  }
  return common_revision;
}

class Restoration {
 public:
  explicit Restoration(Cluster& cluster) : cluster_(cluster), client_(*cluster.node.client) {}

  Task<StatusOr<proto::CatalogRestoration>> run(bool skips_unreachable_keepers) {
    CO_ASSIGN_OR_RETURN(const catalog::KeyRange range,
                        co_await cluster_.call_etcd([](catalog::EtcdClient& etcd) {
                          return etcd.get_prefix(catalog::kCatalogPrefix);
                        }));
    CO_ASSIGN_OR_RETURN(const proto::CatalogSnapshot stored, catalog::decode_catalog(range));
    if (stored.catalog_id() != 0) {
      CO_ASSIGN_OR_RETURN(const proto::CatalogIdentity identity,
                          co_await cluster_.call_etcd(read_catalog_identity));
      if (identity.lacks_backup() || identity.lacks_keepers())
        co_return co_await add_skipped_records(identity, skips_unreachable_keepers);
      co_return make_error(StatusCode::kFailedPrecondition,
                           "etcd holds a catalog with {} tenants; a restoration needs an empty etcd",
                           stored.tenants_size());
    }
    add_nodes(stored);
    CO_RETURN_IF_ERROR(co_await find_newest_copy(skips_unreachable_keepers));
    // Without tenant records, etcd was empty, and its nodes have registered since.
    if (stored.tenant_revision() != 0) co_await discard_older_nodes(stored);
    add_nodes(copy_);
    for (const auto& record : copy_.nodes()) nodes_[record.node().id()].set_is_draining(record.is_draining());
    CO_RETURN_IF_ERROR(co_await query_keepers(skips_unreachable_keepers));
    CO_RETURN_IF_ERROR(co_await correct_successors());
    for (TenantRecord& tenant : *copy_.mutable_tenants()) co_await correct_tenant(&tenant);
    CO_RETURN_IF_ERROR(co_await keep_later_log_quotas(&stored));
    co_await select_deletions();
    // The backup may have the records of these logs.
    if (lacks_backup_ && cluster_.node.object_store) logs_.clear();
    for (const auto& [timeline, log] : logs_)
      CO_RETURN_IF_ERROR(co_await adopt_log(TimelineId(timeline), log));
    mark_records_reinstated();
    CO_RETURN_IF_ERROR(co_await remove_older_records(&range));
    CO_RETURN_IF_ERROR(co_await write_records());
    co_return result_;
  }

  /// Completes a catalog that was restored without the backup or some keepers. Changes no existing record.
  Task<StatusOr<proto::CatalogRestoration>> add_skipped_records(proto::CatalogIdentity identity,
                                                                bool skips_unreachable_keepers) {
    const StatusOr<CatalogBackup> backup = co_await read_catalog_backup(&cluster_);
    if (!absl::IsNotFound(backup.status()))
      CO_RETURN_IF_ERROR(add_context(backup.status(), "cannot read the catalog's backup"));
    if (backup.ok() && backup->snapshot.catalog_id() == identity.id() && identity.lacks_backup())
      backup_ = backup->snapshot;
    CO_RETURN_IF_ERROR(co_await cluster_.refresh_catalog());
    add_nodes(cluster_.node.catalog->get_snapshot());
    // A record precedes its log, so in this order no log of a concurrent creation looks unknown.
    CO_RETURN_IF_ERROR(co_await query_keepers(skips_unreachable_keepers));
    CO_ASSIGN_OR_RETURN(const auto current,
                        co_await cluster_.call_etcd(catalog::read_catalog_with_deletions));
    CO_RETURN_IF_ERROR(co_await select_missing_records(current));
    for (const auto& [timeline, log] : logs_)
      CO_RETURN_IF_ERROR(co_await adopt_log(TimelineId(timeline), log));
    mark_records_reinstated();
    for (TenantRecord& tenant : *copy_.mutable_tenants())
      CO_RETURN_IF_ERROR(co_await create_tenant_key(tenant, identity));
    for (const proto::Deletion& deletion : copy_.deletions()) {
      CO_RETURN_IF_ERROR(
          co_await create_key(catalog::get_deletion_key(deletion.tenant()), encode_stored_message(deletion)));
    }
    for (const proto::Tombstone& tombstone : backup_.tombstones())
      CO_RETURN_IF_ERROR(co_await create_tombstone_key(tombstone));
    const auto mark_complete = [&](std::optional<proto::CatalogIdentity>& stored) {
      if (!stored || stored->restore_count() != identity.restore_count())
        return absl::AbortedError("the catalog was replaced meanwhile");
      stored->clear_lacks_backup();
      stored->set_lacks_keepers(!skipped_keeper_ids_.empty());
      return OkStatus();
    };
    CO_RETURN_IF_ERROR(co_await cluster_.call_etcd([&](catalog::EtcdClient& etcd) {
      return catalog::modify_record<proto::CatalogIdentity>(etcd, catalog::kIdentityKey, mark_complete)
          .status();
    }));
    result_.set_source("the sources that were skipped");
    result_.set_tenant_count(std::ranges::count(copy_.tenants(), TenantRecord::ACTIVE, &TenantRecord::state));
    co_return result_;
  }

 private:
  /// Gives copy_ the records of backup_ whose timelines `current` lacks, and removes all known logs from
  /// logs_.
  Task<Status> select_missing_records(proto::CatalogSnapshot current) {
    std::set<uint64_t> known_timelines;
    std::set<uint64_t> former_timelines;
    for (const TenantRecord& tenant : current.tenants()) {
      known_timelines.insert(
          {tenant.timeline(), tenant.pending_successor().timeline(), tenant.abandoned_record().timeline()});
      former_timelines.insert(tenant.former_timelines().begin(), tenant.former_timelines().end());
    }
    for (const auto& deletion : current.deletions()) known_timelines.insert(deletion.tenant().timeline());
    for (const auto& tombstone : current.tombstones()) known_timelines.insert(tombstone.timeline());
    for (const proto::Deletion& deletion : backup_.deletions()) {
      if (known_timelines.insert(deletion.tenant().timeline()).second) *copy_.add_deletions() = deletion;
    }
    for (TenantRecord tenant : backup_.tenants()) {
      if (!known_timelines.insert(tenant.timeline()).second) continue;
      CO_ASSIGN_OR_RETURN(const uint32_t shard_count,
                          co_await find_shard_count(TimelineId(tenant.timeline())));
      if (shard_count == 0 && !logs_.contains(tenant.timeline())) continue;
      tenant.clear_pending_successor();
      if (!known_timelines.insert(tenant.abandoned_record().timeline()).second)
        tenant.clear_abandoned_record();
      co_await correct_tenant(&tenant);
      if (former_timelines.contains(tenant.timeline()) || tenant.state() == TenantRecord::DELETING) {
        if (former_timelines.contains(tenant.timeline())) {
          tenant.set_state(TenantRecord::ACTIVE);
          end_history_now(tenant);
        }
        if (tenant.has_abandoned_record()) *copy_.add_deletions() = make_deletion(tenant.abandoned_record());
        *copy_.add_deletions() = make_deletion(tenant);
        continue;
      }
      for (const TenantRecord& other : current.tenants()) {
        if (other.name() != tenant.name()) continue;
        tenant.set_name(fmt::format("restored-{}", TimelineId(tenant.timeline())));
        if (catalog::get_tenant_id(other) == catalog::get_tenant_id(tenant)) tenant.set_id(tenant.timeline());
      }
      report_correction(tenant, "only the backup has it");
      *copy_.add_tenants() = std::move(tenant);
    }
    for (const uint64_t timeline : known_timelines) logs_.erase(timeline);
    co_return OkStatus();
  }

  void mark_records_reinstated() {
    std::ranges::for_each(*copy_.mutable_tenants(), mark_reinstated);
    for (proto::Deletion& deletion : *copy_.mutable_deletions()) mark_reinstated(*deletion.mutable_tenant());
  }

  /// Earlier records take precedence.
  void add_nodes(const proto::CatalogSnapshot& snapshot) {
    for (const proto::NodeRecord& record : snapshot.nodes()) nodes_.try_emplace(record.node().id(), record);
  }

  Task<Status> find_newest_copy(bool may_skip_backup) {
    const StatusOr<CatalogBackup> backup = co_await read_catalog_backup(&cluster_);
    const bool is_backup_absent = cluster_.node.object_store && absl::IsNotFound(backup.status());
    lacks_backup_ = !backup.ok() && !is_backup_absent;
    if (lacks_backup_ && !may_skip_backup) {
      co_return make_error(
          backup.status().code(),
          "cannot read the catalog's backup ({}); repeat the command once it can be read, or pass "
          "--skip-unreachable to continue without the tenants and histories that only it lists",
          backup.status().message());
    }
    std::vector<std::string> addresses;
    const auto add_addresses = [&](const proto::CatalogSnapshot& snapshot) {
      for (const auto& record : snapshot.nodes()) addresses.push_back(record.node().address());
    };
    for (const auto& [id, record] : nodes_) addresses.push_back(record.node().address());
    add_addresses(cluster_.node.catalog->get_snapshot());
    if (backup.ok()) add_addresses(backup->snapshot);
    std::ranges::sort(addresses);
    addresses.erase(std::ranges::unique(addresses).begin(), addresses.end());
    copy_ = (co_await node::fetch_cached_catalog(&client_, addresses, kRequestTimeout,
                                                 backup.ok() ? &backup->snapshot : nullptr))
                .value_or(copy_);
    result_.set_source("the nodes' caches");

    if (!backup.ok()) {
      if (copy_.catalog_id() == 0)
        co_return add_context(backup.status(), "no node has a copy of the catalog");
      result_.add_corrections(fmt::format("the backup in object storage was not used: {}", backup.status()));
    } else if (copy_.catalog_id() != 0 && copy_.catalog_id() != backup->snapshot.catalog_id()) {
      co_return absl::FailedPreconditionError(
          "the nodes and object storage have copies of different catalogs");
    } else if (copy_.catalog_id() == 0 || !catalog::descends_from(copy_, backup->snapshot) ||
               catalog::get_version(backup->snapshot) >= catalog::get_version(copy_)) {
      copy_ = backup->snapshot;
      result_.set_source("object storage");
    }
    if (backup.ok()) backup_ = backup->snapshot;
    co_return OkStatus();
  }

  /// Keeps a node record of an older copy of etcd's data only if it corrects copy_: the node answers at an
  /// address that copy_ lacks.
  Task<> discard_older_nodes(proto::CatalogSnapshot stored) {
    std::vector<Task<StatusOr<proto::NodeStatus>>> calls;
    for (const proto::NodeRecord& record : stored.nodes()) {
      calls.push_back(client_.call<proto::NodeStatus>(record.node().address(), proto::GetNodeStatusRequest(),
                                                      kRequestTimeout));
    }
    const auto statuses = co_await await_all(std::move(calls));
    for (int index = 0; index < stored.nodes_size(); ++index) {
      const proto::NodeRecord& record = stored.nodes(index);
      const std::string& id = record.node().id();
      const bool is_in_copy = std::ranges::any_of(copy_.nodes(), [&](const proto::NodeRecord& other) {
        return other.node().id() == id && other.node().address() == record.node().address();
      });
      if (!is_in_copy && statuses[index].ok() && statuses[index]->id() == id) continue;
      nodes_.erase(id);
      older_node_keys_.insert(catalog::get_node_key(id));
    }
  }

  /// A keeper that does not answer may hold a configuration that the restored catalog would contradict.
  Task<Status> query_keepers(bool skips_unreachable_keepers) {
    NodeIds keeper_ids;
    std::vector<Task<StatusOr<proto::LogStateList>>> calls;
    for (const auto& [id, record] : nodes_) {
      if (record.role() != kKeeper) continue;
      keeper_ids.push_back(id);
      calls.push_back(client_.call<proto::LogStateList>(record.node().address(), proto::ListLogsRequest(),
                                                        kRequestTimeout));
    }
    const auto lists = co_await await_all(std::move(calls));
    for (size_t index = 0; index < lists.size(); ++index) {
      if (lists[index].ok()) {
        for (const proto::LogState& state : lists[index]->logs()) add_log_state(state);
      } else if (skips_unreachable_keepers) {
        skipped_keeper_ids_.insert(keeper_ids[index]);
        result_.add_corrections(
            fmt::format("{} was not asked: {}", keeper_ids[index], lists[index].status()));
      } else {
        co_return make_error(
            StatusCode::kUnavailable,
            "{} does not answer ({}); start it, or pass --skip-unreachable if its disk is lost",
            keeper_ids[index], lists[index].status());
      }
    }
    co_return OkStatus();
  }

  void add_log_state(const proto::LogState& state) {
    LogReport& log = logs_[state.timeline()];
    if (state.configuration().generation() > log.configuration.generation())
      log.configuration = state.configuration();
    log.start_lsn = std::max(log.start_lsn, state.start_lsn());
    log.credentials_version = std::max(log.credentials_version, state.writer().credentials_version());
    log.is_sealed |= consensus::is_sealed(state);
    log.has_term |= state.term() != 0;
    ++log.keeper_count;
  }

  /// A tombstone of a keeper that its configuration still lists stems from a deletion.
  Task<bool> is_log_deleted(uint64_t timeline, proto::Configuration configuration) {
    proto::GetLogStateRequest request;
    request.set_timeline(timeline);
    for (const proto::NodeAddress& keeper : consensus::list_keepers(configuration)) {
      if (skipped_keeper_ids_.contains(keeper.id())) continue;
      const auto record = nodes_.find(keeper.id());
      const proto::NodeAddress& node = record == nodes_.end() ? keeper : record->second.node();
      const auto state = co_await client_.call<proto::LogState>(node.address(), request, kRequestTimeout);
      if (state.ok() && state->status() == proto::LogState::REMOVED &&
          consensus::is_listed(state->configuration(), keeper.id())) {
        co_return true;
      }
    }
    co_return false;
  }

  void report_correction(const TenantRecord& tenant, std::string_view description) {
    result_.add_corrections(fmt::format("{}: {}", tenant.name(), description));
  }

  /// Returns whether the pending successor of `tenant` has nothing that its timeline, with `log`, lacks.
  Task<StatusOr<bool>> is_successor_unfinished(const TenantRecord* tenant, LogReport log) {
    if (tenant->state() == TenantRecord::DELETING ||
        tenant->pending_successor().state() == TenantRecord::DELETING)
      co_return true;
    if (logs_.at(tenant->pending_successor().timeline()).has_term || !skipped_keeper_ids_.empty() ||
        log.keeper_count == 0 || log.is_sealed ||
        co_await is_log_deleted(tenant->timeline(), log.configuration))
      co_return false;
    CO_ASSIGN_OR_RETURN(const uint32_t shard_count,
                        co_await find_shard_count(TimelineId(tenant->timeline())));
    co_return shard_count > 0;
  }

  /// The repairer deletes an unfinished successor. adopt_log keeps one that may have replaced the timeline.
  Task<Status> correct_successors() {
    std::map<uint64_t, TenantRecord> backup_successors;
    for (const TenantRecord& tenant : backup_.tenants()) {
      if (tenant.has_pending_successor()) backup_successors[tenant.timeline()] = tenant.pending_successor();
    }
    for (TenantRecord& tenant : *copy_.mutable_tenants()) {
      const uint64_t timeline = tenant.pending_successor().timeline();
      // This one was discarded after the backup, which therefore lacks its deletion.
      const auto earlier = backup_successors.find(tenant.timeline());
      if (earlier != backup_successors.end() && earlier->second.timeline() != timeline)
        *backup_.add_deletions() = make_deletion(earlier->second);
      if (!logs_.contains(timeline)) continue;
      const auto entry = logs_.find(tenant.timeline());
      CO_ASSIGN_OR_RETURN(
          const bool is_unfinished,
          co_await is_successor_unfinished(&tenant, entry == logs_.end() ? LogReport() : entry->second));
      if (is_unfinished) {
        logs_.erase(timeline);
      } else {
        tenant.clear_pending_successor();
      }
    }
    co_return OkStatus();
  }

  Task<> correct_tenant(TenantRecord* tenant) {
    const auto entry = logs_.extract(tenant->timeline());
    const LogReport log = entry ? entry.mapped() : LogReport();
    if (tenant->state() == TenantRecord::DELETING) co_return;
    if (log.keeper_count == 0 && co_await is_log_deleted(tenant->timeline(), tenant->keepers())) {
      tenant->set_state(TenantRecord::DELETING);
      co_return report_correction(*tenant, "was deleted");
    }
    if (tenant->state() == TenantRecord::CREATING && log.start_lsn != 0) {
      tenant->set_state(TenantRecord::ACTIVE);
      tenant->set_start_lsn(log.start_lsn);
      report_correction(*tenant, "its creation has finished");
    }
    if (log.configuration.generation() > tenant->keepers().generation()) {
      adopt_configuration(*tenant, log.configuration);
      report_correction(
          *tenant, fmt::format("has keepers {}", fmt::join(list_ids(log.configuration.members()), ", ")));
    }
    correct_passwords(*tenant, log);
    if (log.is_sealed) retain_as_deleted(*tenant);
  }

  /// Gives copy_ the log quotas that were set in `stored`, an older copy of etcd's data, after it had
  /// diverged.
  Task<Status> keep_later_log_quotas(const proto::CatalogSnapshot* stored) {
    const int64_t common_revision = find_last_common_revision(*stored, copy_);
    if (common_revision == 0) co_return OkStatus();
    for (const TenantRecord& older : stored->tenants()) {
      const auto tenant = std::ranges::find(*copy_.mutable_tenants(), older.name(), &TenantRecord::name);
      if (tenant == copy_.mutable_tenants()->end() ||
          catalog::get_tenant_id(*tenant) != catalog::get_tenant_id(older) ||
          tenant->log_quota_bytes() == older.log_quota_bytes())
        continue;
      const std::string key = get_quota_request_key(older.name(), older.log_quota_bytes());
      CO_ASSIGN_OR_RETURN(
          const std::optional<catalog::KeyValue> request,
          co_await cluster_.call_etcd([&key](catalog::EtcdClient& etcd) { return etcd.get(key); }));
      if (!request || request->revision <= common_revision) continue;
      tenant->set_log_quota_bytes(older.log_quota_bytes());
      report_correction(*tenant, "keeps the log quota that was set on the older copy of etcd");
    }
    co_return OkStatus();
  }

  void correct_passwords(TenantRecord& tenant, const LogReport& log) {
    if (log.credentials_version <= tenant.credentials_version()) return;
    tenant.set_credentials_version(log.credentials_version);
    generate_passwords(tenant);
    report_correction(tenant, "its latest passwords are lost, so it has new ones");
  }

  void retain_as_deleted(TenantRecord& tenant) {
    tenant.set_state(TenantRecord::DELETING);
    end_history_now(tenant);
    report_correction(tenant, kRetainedHistoryCorrection);
  }

  /// Gives copy_ its deletions, and removes their logs from logs_.
  Task<> select_deletions() {
    *copy_.mutable_deletions() = backup_.deletions();
    for (const proto::Deletion& deletion : copy_.deletions()) logs_.erase(deletion.tenant().timeline());
    std::set<uint64_t> former_timelines;
    for (const TenantRecord& tenant : copy_.tenants()) {
      logs_.erase(tenant.abandoned_record().timeline());
      former_timelines.insert(tenant.former_timelines().begin(), tenant.former_timelines().end());
    }
    // These have left the catalog since the backup. A retained log stays until the backup has its deletion.
    std::vector<TenantRecord> records(backup_.tenants().begin(), backup_.tenants().end());
    for (const TenantRecord& tenant : backup_.tenants()) records.push_back(tenant.abandoned_record());
    for (TenantRecord& record : records) {
      const auto entry = logs_.extract(record.timeline());
      if (!entry || co_await is_log_deleted(record.timeline(), entry.mapped().configuration)) continue;
      *record.mutable_keepers() = entry.mapped().configuration;
      record.set_start_lsn(entry.mapped().start_lsn);
      correct_passwords(record, entry.mapped());
      if (record.state() != TenantRecord::DELETING && !record.has_history_end()) {
        retain_as_deleted(record);
        if (former_timelines.contains(record.timeline())) record.set_state(TenantRecord::ACTIVE);
      }
      *copy_.add_deletions() = make_deletion(record);
    }
  }

  /// The target of a begun change is lost, so the change is aborted; the repairer plans it again.
  static void adopt_configuration(TenantRecord& tenant, const proto::Configuration& configuration) {
    *tenant.mutable_keepers() = consensus::is_stable(configuration)
                                    ? configuration
                                    : consensus::abort_membership_change(configuration);
    *tenant.mutable_keeper_change()->mutable_target() = configuration.members();
  }

  /// Returns 0 if object storage has no shard of `timeline`.
  Task<StatusOr<uint32_t>> find_shard_count(TimelineId timeline) {
    if (!cluster_.node.object_store)
      co_return absl::FailedPreconditionError("this controller has no object_store settings");
    for (uint32_t count = kMaxShardCount; count > 0; count /= 2) {
      CO_ASSIGN_OR_RETURN(const auto objects, co_await run_blocking(cluster_.node.blocking_executor, [&] {
                            return cluster_.node.object_store->list(
                                fmt::format("{}/shard-0-{}/", timeline, count), {}, 1);
                          }));
      if (!objects.empty()) co_return count;
    }
    co_return 0;
  }

  /// Gives a log that is newer than every copy of the catalog a record with default options.
  Task<Status> adopt_log(TimelineId timeline, LogReport log) {
    if (log.start_lsn == 0 || co_await is_log_deleted(timeline.value, log.configuration))
      co_return OkStatus();
    CO_ASSIGN_OR_RETURN(const uint32_t shard_count, co_await find_shard_count(timeline));
    if (shard_count == 0) co_return OkStatus();
    TenantRecord tenant = make_initial_record(fmt::format("restored-{}", timeline), std::nullopt);
    tenant.set_timeline(timeline.value);
    tenant.set_state(TenantRecord::ACTIVE);
    tenant.set_start_lsn(log.start_lsn);
    tenant.set_credentials_version(log.credentials_version + 1);
    std::vector<catalog::NodePtr> nodes;
    nodes.reserve(nodes_.size());
    for (const auto& [id, record] : nodes_) nodes.push_back(std::make_shared<proto::NodeRecord>(record));
    Inventory inventory(nodes, [this](const std::string& id) { return cluster_.monitor.get_health(id); });
    CO_RETURN_IF_ERROR(place_tenant(inventory, shard_count, tenant));
    adopt_configuration(tenant, log.configuration);
    report_correction(tenant, "no copy of the catalog has its name, passwords or options");
    if (log.is_sealed) retain_as_deleted(tenant);
    *copy_.add_tenants() = std::move(tenant);
    co_return OkStatus();
  }

  /// They stem from an older copy of etcd's data or from an interrupted restoration.
  Task<Status> remove_older_records(const catalog::KeyRange* range) {
    return cluster_.call_etcd([this, range](catalog::EtcdClient& etcd) -> Status {
      ASSIGN_OR_RETURN(const catalog::KeyRange operations, etcd.get_prefix(kRunningOperationPrefix));
      for (const catalog::KeyValue& entry : operations.entries) {
        proto::Operation operation;
        RETURN_IF_ERROR(decode_stored_message(entry.value, operation));
        RETURN_IF_ERROR(etcd.commit_writes({{.key = entry.key}, {.key = get_operation_key(operation.id())}}));
      }
      // write_records stores a deletion again if the backup has it beside its tombstone.
      std::set<uint64_t> purged_timelines;
      for (const proto::Tombstone& tombstone : backup_.tombstones())
        purged_timelines.insert(tombstone.timeline());
      ASSIGN_OR_RETURN(const std::vector<proto::Deletion> deletions, catalog::read_deletions(etcd));
      for (const proto::Deletion& deletion : deletions) {
        if (purged_timelines.contains(deletion.tenant().timeline()))
          RETURN_IF_ERROR(etcd.remove(catalog::get_deletion_key(deletion.tenant())));
      }
      for (const catalog::KeyValue& entry : range->entries) {
        if (older_node_keys_.contains(entry.key)) {
          // A node that has registered since keeps its record.
          const Status status = etcd.remove(entry.key, entry.revision);
          if (!absl::IsAborted(status)) RETURN_IF_ERROR(status);
        }
        if (entry.key.starts_with(catalog::kTenantPrefix))
          RETURN_IF_ERROR(etcd.remove(entry.key, entry.revision));
      }
      return OkStatus();
    });
  }

  /// A key that exists stems from a concurrent restoration.
  Task<Status> create_key(std::string key, std::string value) {
    const Status status = co_await cluster_.call_etcd(
        [&](catalog::EtcdClient& etcd) { return etcd.put(key, value, 0).status(); });
    co_return absl::IsAborted(status) ? OkStatus() : status;
  }

  Task<Status> create_tenant_key(TenantRecord& tenant, const proto::CatalogIdentity& identity) {
    for (proto::ShardPlacement& shard : *tenant.mutable_shards())
      shard.set_owner_epoch(uint64_t{identity.restore_count()} << kOwnerEpochShift);
    return create_key(catalog::get_tenant_key(tenant.name()), encode_stored_message(tenant));
  }

  Task<Status> create_tombstone_key(const proto::Tombstone& tombstone) {
    return create_key(catalog::get_tombstone_key(TimelineId(tombstone.timeline())),
                      encode_stored_message(tombstone));
  }

  Task<Status> restore_node(proto::NodeRecord record) {
    co_return co_await cluster_.call_etcd([&](catalog::EtcdClient& etcd) {
      const auto merge_record = [&](std::optional<proto::NodeRecord>& current) {
        current = current.value_or(record);
        current->set_is_draining(record.is_draining());
        return OkStatus();
      };
      return catalog::modify_record<proto::NodeRecord>(etcd, catalog::get_node_key(record.node().id()),
                                                       merge_record)
          .status();
    });
  }

  Task<Status> write_records() {
    proto::CatalogIdentity identity;
    identity.set_id(copy_.catalog_id());
    identity.set_restore_count(copy_.restore_count() + 1);
    identity.set_lacks_backup(lacks_backup_);
    identity.set_lacks_keepers(!skipped_keeper_ids_.empty());
    std::vector<Task<Status>> writes;
    writes.reserve(nodes_.size() + copy_.tenants_size());
    for (const auto& [id, record] : nodes_) writes.push_back(restore_node(record));
    for (TenantRecord& tenant : *copy_.mutable_tenants()) {
      writes.push_back(create_tenant_key(tenant, identity));
      // A controller may have stored this deletion while it worked on an older copy of etcd's data.
      if (tenant.state() == TenantRecord::ACTIVE) {
        writes.push_back(cluster_.call_etcd(
            [&tenant](catalog::EtcdClient& etcd) { return etcd.remove(catalog::get_deletion_key(tenant)); }));
      }
    }
    // These replace any that an older copy of etcd's data has.
    for (const proto::Deletion& deletion : copy_.deletions()) {
      writes.push_back(cluster_.call_etcd([&deletion](catalog::EtcdClient& etcd) {
        return etcd.put(catalog::get_deletion_key(deletion.tenant()), encode_stored_message(deletion))
            .status();
      }));
    }
    for (const proto::Tombstone& tombstone : backup_.tombstones())
      writes.push_back(create_tombstone_key(tombstone));
    for (const Status& status : co_await await_all(std::move(writes))) CO_RETURN_IF_ERROR(status);
    CO_RETURN_IF_ERROR(co_await create_key(catalog::kIdentityKey, encode_stored_message(identity)));
    result_.set_node_count(nodes_.size());
    result_.set_tenant_count(std::ranges::count(copy_.tenants(), TenantRecord::ACTIVE, &TenantRecord::state));
    spdlog::warn("restored a catalog of {} tenants from {}", result_.tenant_count(), result_.source());
    co_return OkStatus();
  }

  Cluster& cluster_;
  rpc::Client& client_;
  proto::CatalogSnapshot copy_;
  /// It may be older than copy_, but no node caches the deletions.
  proto::CatalogSnapshot backup_;
  bool lacks_backup_ = false;
  std::map<std::string, proto::NodeRecord> nodes_;
  std::set<std::string> older_node_keys_;
  std::set<std::string> skipped_keeper_ids_;
  /// By timeline; correct_tenant removes those that have a record.
  std::map<uint64_t, LogReport> logs_;
  proto::CatalogRestoration result_;
};

}  // namespace

Task<StatusOr<proto::CatalogRestoration>> restore_catalog(Cluster* cluster,
                                                          proto::RestoreCatalogRequest request) {
  Restoration restoration(*cluster);
  co_return co_await restoration.run(request.skips_unreachable_keepers());
}

Task<> complete_restorations(Cluster* cluster, const LeaderElection* election) {
  for (uint32_t completed_count = 0;; co_await sleep_for(1s)) {
    if (!election->is_leader() || cluster->node.catalog->get_header().restore_count() == completed_count)
      continue;
    const StatusOr<proto::CatalogIdentity> identity = co_await cluster->call_etcd(read_catalog_identity);
    if (!identity.ok()) continue;
    if (identity->lacks_backup()) {
      Restoration restoration(*cluster);
      const auto result =
          co_await restoration.add_skipped_records(*identity, /*skips_unreachable_keepers=*/true);
      if (!result.ok()) continue;
      spdlog::warn("completed the restored catalog from its backup: {}",
                   fmt::join(result->corrections(), "; "));
    }
    completed_count = identity->restore_count();
  }
}

}  // namespace baton::controller
