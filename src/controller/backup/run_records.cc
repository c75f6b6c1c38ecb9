#include "controller/backup/run_records.h"

#include "catalog/records.h"
#include "common/crypto.h"
#include "controller/backup/concurrency.h"

namespace baton::controller {
namespace {

using proto::BackupRunRecord;

constexpr Duration kRequestTimeout = 3s;

std::string get_last_run_key(const Cluster& cluster) {
  return fmt::format("runs/{:016x}", cluster.node.catalog->get_header().catalog_id());
}
std::string get_object_key(uint64_t series_id) { return fmt::format("backup-runs/{:016x}", series_id); }
std::string get_etcd_key(uint64_t series_id) {
  return fmt::format("/baton/v1/backup_runs/{:016x}", series_id);
}
std::string get_interruption_key(uint64_t job_id) {
  return fmt::format("backup-interruptions/{:016x}", job_id);
}

/// A page server learns of a job only from a run that has begun, and forgets it when it exits. One of release
/// 0.2.0 cannot tell, and counts as having it.
Task<bool> has_pageserver_with_job(Cluster* cluster, uint64_t job_id) {
  NodeIds node_ids;
  for (const catalog::NodePtr& node : cluster->node.catalog->list_nodes(kPageServer))
    node_ids.push_back(node->node().id());
  const auto replies = co_await cluster->call_live_nodes<proto::StreamedJob>(
      node_ids, proto::GetStreamedJobRequest(), kRequestTimeout);
  co_return std::ranges::any_of(replies, [&](const StatusOr<proto::StreamedJob>& reply) {
    return reply.ok() ? reply->job_id() == job_id : absl::IsUnimplemented(reply.status());
  });
}

Task<StatusOr<bool>> is_job_interrupted(Cluster* cluster, uint64_t job_id, bool is_stopped) {
  if (job_id == 0) co_return false;
  if (!is_stopped) co_return !co_await has_pageserver_with_job(cluster, job_id);
  const Status status = co_await call_bucket(
      [&] { return cluster->node.object_store->get(get_interruption_key(job_id)).status(); });
  if (!absl::IsNotFound(status)) CO_RETURN_IF_ERROR(status);
  co_return status.ok();
}

/// Returns the greatest sequence of the series that the cluster has recorded. Either store suffices, since
/// etcd can be lost and the bucket can be replaced by an older copy.
Task<StatusOr<uint64_t>> read_own_sequence(Cluster* cluster, uint64_t series_id) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::read_record<BackupRunRecord>(etcd, get_etcd_key(series_id));
  }));
  BackupRunRecord record;
  const Status status = co_await call_bucket(
      [&] { return backup::read_message(*cluster->node.object_store, get_object_key(series_id), record); });
  if (!absl::IsNotFound(status) && !absl::IsDataLoss(status)) CO_RETURN_IF_ERROR(status);
  co_return std::max(stored.record ? stored.record->sequence() : 0, status.ok() ? record.sequence() : 0);
}

}  // namespace

Task<StatusOr<PreviousRun>> read_previous_run(Cluster* cluster, backup::Bucket bucket, uint64_t job_id) {
  const std::string key = get_last_run_key(*cluster);
  BackupRunRecord record;
  const Status status = co_await call_bucket([&] { return backup::read_message(*bucket.root, key, record); });
  if (absl::IsNotFound(status)) co_return PreviousRun();
  if (absl::IsDataLoss(status)) co_return PreviousRun{.is_unknown = true};
  CO_RETURN_IF_ERROR(status);
  CO_ASSIGN_OR_RETURN(const uint64_t own_sequence, co_await read_own_sequence(cluster, record.series_id()));
  if (own_sequence < record.sequence()) co_return PreviousRun{.is_unknown = true};
  record.set_sequence(own_sequence);
  CO_ASSIGN_OR_RETURN(const bool is_interrupted,
                      co_await is_job_interrupted(cluster, record.job_id(), /*is_stopped=*/job_id == 0));
  co_return PreviousRun{.record = record, .is_interrupted = is_interrupted};
}

Task<Status> record_job_interruption(Cluster* cluster, uint64_t job_id) {
  if (co_await has_pageserver_with_job(cluster, job_id)) co_return OkStatus();
  co_return co_await call_bucket(
      [&] { return cluster->node.object_store->put(get_interruption_key(job_id), "interrupted"); });
}

Task<StatusOr<BackupRunRecord>> advance_run_record(Cluster* cluster, backup::Bucket bucket,
                                                   BackupRunRecord previous) {
  const uint64_t series_id = previous.series_id() != 0 ? previous.series_id() : generate_random_id();
  const auto advance_sequence = [&](std::optional<BackupRunRecord>& record) {
    const uint64_t sequence = std::max(record ? record->sequence() : 0, previous.sequence()) + 1;
    record.emplace().set_series_id(series_id);
    record->set_sequence(sequence);
    return OkStatus();
  };
  CO_ASSIGN_OR_RETURN(const auto record, co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::modify_record<BackupRunRecord>(etcd, get_etcd_key(series_id), advance_sequence);
  }));
  const std::string key = get_last_run_key(*cluster);
  const BackupRunRecord own_record = record.value_or(BackupRunRecord());
  BackupRunRecord next = std::move(previous);
  next.MergeFrom(own_record);
  CO_RETURN_IF_ERROR(co_await call_bucket([&] {
    RETURN_IF_ERROR(
        cluster->node.object_store->put(get_object_key(series_id), encode_stored_message(own_record)));
    return bucket.root->put(key, encode_stored_message(next));
  }));
  co_return next;
}

}  // namespace baton::controller
