#include "controller/tenant/tenant_flush.h"

#include <algorithm>
#include <set>

#include "controller/tenant/outdated_log.h"
#include "log_client/log_reader.h"
#include "protocol/pageserver.pb.h"

namespace baton::controller {
namespace {

constexpr Duration kCommitTimeout = 20s;
constexpr Duration kFlushTimeout = 30min;
/// Each attempt rereads the placement, so a flush follows a failover.
constexpr Duration kAttemptTimeout = 15s;
/// The check of a long history can exceed kAttemptTimeout, so each such attempt doubles the timeout.
constexpr Duration kMaxAttemptTimeout = 4min;
/// A shard with lost data searches the manifests of the other shards once a second.
constexpr Duration kSharedLayerDiscoveryDelay = 5s;
/// An outage of object storage delays a move, a split and a restore by these.
constexpr Duration kManifestCheckTimeout = 5s;
constexpr Duration kRollbackRepairTimeout = 20s;

/// Precedes the last intact position in the DataLoss errors of page servers.
constexpr std::string_view kIntactPositionPrefix = "from lsn=";

proto::FlushTimelineRequest make_flush_request(const proto::TenantRecord& tenant, int shard_index, Lsn lsn,
                                               bool checks_history) {
  proto::FlushTimelineRequest request;
  request.set_timeline(tenant.timeline());
  request.mutable_shard()->set_index(shard_index);
  request.mutable_shard()->set_count(tenant.shards_size());
  request.set_lsn(lsn.value);
  request.set_checks_history(checks_history);
  return request;
}

/// Fails if the owner has meanwhile ingested more than `max_backlog_bytes` beyond its uploaded layers.
Task<Status> upload_shard(Cluster* cluster, proto::TenantRecord tenant, proto::FlushTimelineRequest request,
                          Duration timeout, uint64_t max_backlog_bytes = UINT64_MAX) {
  const auto shard_index = static_cast<int>(request.shard().index());
  const std::string& owner_id = tenant.shards(shard_index).pageservers(0);
  CO_ASSIGN_OR_RETURN(const auto status,
                      co_await cluster->call_node<proto::TimelineStatus>(owner_id, request, timeout));
  const uint64_t backlog_bytes =
      status.ingested_lsn() - std::min(status.ingested_lsn(), status.uploaded_lsn());
  if (backlog_bytes <= max_backlog_bytes) co_return OkStatus();
  co_return make_error(StatusCode::kUnavailable,
                       "{} has yet to upload backlog_bytes={} of shard {}, above max_backlog_bytes={}",
                       owner_id, backlog_bytes, shard_index, max_backlog_bytes);
}

/// Returns the maximum for an error that names no position.
Lsn parse_intact_position(const Status& error) {
  std::string_view text(error.message().data(), error.message().size());
  const size_t offset = text.rfind(kIntactPositionPrefix);
  if (offset == std::string_view::npos) return Lsn(UINT64_MAX);
  text.remove_prefix(offset + kIntactPositionPrefix.size());
  return parse_lsn(text.substr(0, text.find_first_not_of("0123456789ABCDEF/"))).value_or(Lsn(UINT64_MAX));
}

Task<Status> attempt_flush(Cluster* cluster, proto::TenantRecord original, Lsn lsn, Duration* timeout) {
  CO_ASSIGN_OR_RETURN(const proto::TenantRecord tenant,
                      co_await cluster->read_active_tenant(original.name()));
  if (tenant.timeline() != original.timeline()) co_return make_missing_tenant_error(original.name());
  std::vector<Task<Status>> uploads;
  uploads.push_back(upload_log(cluster, tenant, lsn));
  for (int index = 0; index < tenant.shards_size(); ++index)
    uploads.push_back(upload_shard(
        cluster, tenant, make_flush_request(tenant, index, lsn, /*checks_history=*/true), *timeout));
  std::vector<Status> statuses = co_await await_all(std::move(uploads));
  if (std::ranges::any_of(statuses, absl::IsDeadlineExceeded))
    *timeout = std::min(2 * *timeout, kMaxAttemptTimeout);
  // Only the lowest position is intact in all shards.
  std::ranges::stable_sort(statuses, {}, parse_intact_position);
  // A shard that is still uploading may restore layers that another one has reported as lost.
  std::ranges::stable_partition(statuses, [](const Status& status) { return !absl::IsDataLoss(status); });
  for (const Status& status : statuses) CO_RETURN_IF_ERROR(status);
  co_return co_await check_log_is_current(cluster, tenant);
}

Task<StatusOr<std::vector<ShardCheck>>> check_shards(Cluster* cluster, proto::TenantRecord tenant) {
  std::vector<Task<StatusOr<ShardCheck>>> repairs;
  repairs.reserve(tenant.shards_size());
  for (int index = 0; index < tenant.shards_size(); ++index)
    repairs.push_back(wait_for_rollback_repair(cluster, tenant, index));
  std::vector<ShardCheck> checks;
  for (const StatusOr<ShardCheck>& check : co_await await_all(std::move(repairs))) {
    CO_RETURN_IF_ERROR(check.status());
    checks.push_back(*check);
  }
  co_return checks;
}

/// Lets the followers repair their shards and upload the missing layers that they have cached.
Task<> upload_from_followers(Cluster* cluster, proto::TenantRecord tenant, TimePoint deadline) {
  const auto wait_for_repairs = [&]() -> Task<Status> {
    co_return (co_await check_shards(cluster, tenant)).status();
  };
  (co_await retry_until(deadline, wait_for_repairs)).IgnoreError();
  std::vector<Task<std::vector<StatusOr<proto::TimelineStatus>>>> uploads;
  for (int index = 0; index < tenant.shards_size(); ++index) {
    const auto& node_ids = tenant.shards(index).pageservers();
    uploads.push_back(cluster->call_live_nodes<proto::TimelineStatus>(
        NodeIds(node_ids.begin() + 1, node_ids.end()),
        make_flush_request(tenant, index, Lsn(), /*checks_history=*/true), kAttemptTimeout));
  }
  co_await await_all(std::move(uploads));
}

Task<Status> flush_within(Cluster* cluster, proto::TenantRecord tenant, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const Lsn commit_lsn, co_await log_client::find_current_commit_lsn(
                                                cluster->node.client.get(), TimelineId(tenant.timeline()),
                                                tenant.keepers(), kCommitTimeout));
  const TimePoint deadline = Clock::now() + timeout;
  Duration attempt_timeout = kAttemptTimeout;
  const auto flush_shards = [&] { return attempt_flush(cluster, tenant, commit_lsn, &attempt_timeout); };
  const Status status = co_await retry_until(deadline, flush_shards);
  if (!absl::IsDataLoss(status)) co_return status;
  co_await upload_from_followers(cluster, tenant, deadline);
  // A branch may need layers or WAL that only the nodes of its source have.
  const catalog::TenantPtr source =
      cluster->node.catalog->find_tenant(TimelineId(tenant.origin().source_timeline()));
  if (source) (co_await flush_within(cluster, *source, kRollbackRepairTimeout)).IgnoreError();
  if (source || tenant.shards_size() > 1) co_await sleep_for(kSharedLayerDiscoveryDelay);
  co_return co_await retry_until(deadline, flush_shards);
}

}  // namespace

Task<Status> upload_ingested_pages(Cluster* cluster, proto::TenantRecord tenant, Duration timeout,
                                   uint64_t max_backlog_bytes) {
  CO_ASSIGN_OR_RETURN(const std::vector<ShardCheck> checks, co_await check_shards(cluster, tenant));
  std::vector<Task<Status>> uploads;
  for (int index = 0; index < tenant.shards_size(); ++index) {
    if (const std::optional<Lsn> lsn = checks[index].owner_ingested_lsn)
      uploads.push_back(upload_shard(cluster, tenant,
                                     make_flush_request(tenant, index, *lsn, /*checks_history=*/false),
                                     timeout, max_backlog_bytes));
  }
  for (const Status& status : co_await await_all(std::move(uploads))) CO_RETURN_IF_ERROR(status);
  co_return OkStatus();
}

Task<StatusOr<ShardCheck>> wait_for_rollback_repair(Cluster* cluster, proto::TenantRecord tenant,
                                                    int shard_index) {
  proto::GetTimelineStatusRequest request;
  request.set_timeline(tenant.timeline());
  request.mutable_shard()->set_index(shard_index);
  request.mutable_shard()->set_count(tenant.shards_size());
  request.set_checks_manifest(true);
  const auto& pageservers = tenant.shards(shard_index).pageservers();
  const NodeIds node_ids(pageservers.begin(), pageservers.end());
  std::set<std::string> repairing_ids;
  ShardCheck check;
  CO_RETURN_IF_ERROR(co_await retry_until(Clock::now() + kRollbackRepairTimeout, [&]() -> Task<Status> {
    const auto statuses =
        co_await cluster->call_live_nodes<proto::TimelineStatus>(node_ids, request, kManifestCheckTimeout);
    for (size_t index = 0; index < node_ids.size(); ++index) {
      if (!statuses[index].ok()) continue;
      if (index == 0) check.owner_ingested_lsn = Lsn(statuses[index]->ingested_lsn());
      repairing_ids.erase(node_ids[index]);
      if (statuses[index]->is_repairing_rollback()) repairing_ids.insert(node_ids[index]);
    }
    if (repairing_ids.empty()) co_return OkStatus();
    check.has_found_rollback = true;
    co_return make_error(StatusCode::kUnavailable,
                         "object storage was replaced by an older copy, and {} must first upload shard {} of "
                         "tenant {:?} again; repeat the request later",
                         fmt::join(repairing_ids, " or "), shard_index, tenant.name());
  }));
  co_return check;
}

Task<Status> prepare_manifests_for_copy(Cluster* cluster, proto::TenantRecord tenant) {
  CO_ASSIGN_OR_RETURN(const std::vector<ShardCheck> checks, co_await check_shards(cluster, tenant));
  // These operations must also work during an outage, in which the result is Unavailable.
  const Status log_status = co_await check_log_is_current(cluster, tenant);
  if (absl::IsFailedPrecondition(log_status)) co_return log_status;
  if (std::ranges::none_of(checks, [](const auto& check) { return check.has_found_rollback; }))
    co_return OkStatus();
  const Status status = co_await flush_within(cluster, tenant, kRollbackRepairTimeout);
  // A tenant that cannot be repaired must remain restorable and deletable.
  co_return absl::IsDataLoss(status) ? OkStatus() : status;
}

Task<Status> upload_log(Cluster* cluster, proto::TenantRecord tenant, Lsn lsn) {
  proto::UploadLogRequest request;
  request.set_timeline(tenant.timeline());
  request.set_lsn(lsn.value);
  std::vector<Status> errors;
  for (const auto& state : co_await cluster->call_live_nodes<proto::LogState>(
           list_ids(tenant.keepers().members()), request, kAttemptTimeout)) {
    if (state.ok()) co_return OkStatus();
    errors.push_back(state.status());
  }
  co_return make_error(StatusCode::kUnavailable, "no keeper uploaded the WAL: {}", fmt::join(errors, "; "));
}

Task<StatusOr<proto::Empty>> flush_tenant(Cluster* cluster, proto::FlushTenantRequest request) {
  CO_ASSIGN_OR_RETURN(const proto::TenantRecord tenant, co_await cluster->read_active_tenant(request.name()));
  CO_RETURN_IF_ERROR(co_await flush_within(cluster, tenant, kFlushTimeout));
  co_return proto::Empty();
}

}  // namespace baton::controller
