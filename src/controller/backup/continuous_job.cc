#include "controller/backup/continuous_job.h"

#include "backup/jobs.h"
#include "catalog/continuous_job_record.h"
#include "catalog/records.h"
#include "controller/backup/concurrency.h"

namespace baton::controller {
namespace {

using proto::ContinuousJobRecord;
using OptionalJob = std::optional<proto::BackupJob>;

constexpr int kMaxFormerJobCount = 4096;

struct JobObject {
  bool exists = false;
  /// Empty if the object is unreadable.
  OptionalJob job;
};

Task<StatusOr<JobObject>> read_job_object(const node::Node* node) {
  const StatusOr<object_store::Object> object =
      co_await call_bucket([&] { return node->object_store->get(backup::kContinuousJobKey); });
  if (absl::IsNotFound(object.status())) co_return JobObject();
  CO_RETURN_IF_ERROR(object.status());
  const StatusOr<proto::BackupJob> job = backup::decrypt_job(node->secret, object->content);
  co_return JobObject{.exists = true, .job = job.ok() ? OptionalJob(*job) : std::nullopt};
}

Task<Status> write_job_object(const node::Node* node, OptionalJob job) {
  co_return co_await call_bucket([&] {
    return job ? backup::store_job(*node->object_store, node->secret, backup::kContinuousJobKey, *job)
               : node->object_store->remove({backup::kContinuousJobKey});
  });
}

bool is_former_job(const ContinuousJobRecord& record, uint64_t job_id) {
  return std::ranges::count(record.former_job_ids(), job_id) > 0;
}

/// Encrypts `job` anew each time, and thereby follows a rotation of the secret.
void set_job(const rpc::ClusterSecret& secret, const OptionalJob& job, ContinuousJobRecord& record) {
  const uint64_t job_id = job ? job->id() : 0;
  auto& former_ids = *record.mutable_former_job_ids();
  if (record.job_id() != 0 && record.job_id() != job_id) former_ids.Add(record.job_id());
  if (former_ids.size() > kMaxFormerJobCount) former_ids.erase(former_ids.begin());
  record.set_job_id(job_id);
  record.set_encrypted_job(job ? backup::encrypt_job(secret, *job) : "");
}

/// Calls `modify` on the record, which first takes the `stored` job unless that is a former one. The second
/// argument of `modify` tells whether either of them has a state. It returns Cancelled to write nothing.
Task<Status> modify_job_record(Cluster* cluster, OptionalJob stored,
                               std::function<Status(ContinuousJobRecord&, bool)> modify) {
  CO_RETURN_IF_ERROR(co_await cluster->confirm_catalog());
  const uint32_t restore_count = cluster->node.catalog->get_header().restore_count();
  const auto modify_current = [&](std::optional<ContinuousJobRecord>& record) {
    const bool is_valid = record && record->restore_count() == restore_count;
    if (!is_valid) record.emplace().set_restore_count(restore_count);
    if (stored && !is_former_job(*record, stored->id())) set_job(cluster->node.secret, stored, *record);
    return modify(*record, is_valid || stored);
  };
  const Status status = co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) {
    return catalog::modify_record<ContinuousJobRecord>(etcd, catalog::kContinuousJobRecordKey, modify_current)
        .status();
  });
  co_return absl::IsCancelled(status) ? OkStatus() : status;
}

}  // namespace

bool has_controller_without_record(const Cluster& cluster) {
  return std::ranges::any_of(
      cluster.node.catalog->list_nodes("controller"),
      [](const catalog::NodePtr& node) { return catalog::ignores_continuous_job_record(*node); });
}

Task<Status> delete_job_record(Cluster* cluster) {
  co_return co_await cluster->call_etcd(
      [](catalog::EtcdClient& etcd) { return etcd.remove(catalog::kContinuousJobRecordKey); });
}

Task<Status> replace_continuous_job(Cluster* cluster, OptionalJob job) {
  if (!has_controller_without_record(*cluster)) {
    CO_ASSIGN_OR_RETURN(const JobObject object, co_await read_job_object(&cluster->node));
    CO_RETURN_IF_ERROR(
        co_await modify_job_record(cluster, object.job, [&](ContinuousJobRecord& record, bool) {
          set_job(cluster->node.secret, job, record);
          return OkStatus();
        }));
    if (!job) {
      CO_RETURN_IF_ERROR(co_await cluster->call_etcd(
          [](catalog::EtcdClient& etcd) { return etcd.put(catalog::kContinuousJobStopKey, "").status(); }));
    }
  }
  co_return co_await write_job_object(&cluster->node, job);
}

Task<Status> reconcile_continuous_job(Cluster* cluster) {
  if (has_controller_without_record(*cluster)) co_return OkStatus();
  // A replacement writes the record first, so the record is at least as recent as this object.
  CO_ASSIGN_OR_RETURN(const JobObject object, co_await read_job_object(&cluster->node));
  OptionalJob job;
  bool is_object_outdated = false;
  const auto read_job = [&](ContinuousJobRecord& record, bool has_state) {
    job.reset();
    is_object_outdated = has_state && object.exists;
    if (record.job_id() == 0) return absl::CancelledError("");
    ASSIGN_OR_RETURN(job, backup::decrypt_job(cluster->node.secret, record.encrypted_job()));
    set_job(cluster->node.secret, job, record);
    is_object_outdated = !object.job || object.job->id() != record.job_id();
    return OkStatus();
  };
  CO_RETURN_IF_ERROR(add_context(co_await modify_job_record(cluster, object.job, read_job),
                                 "cannot read the continuous backup's record in etcd"));
  if (!is_object_outdated) co_return OkStatus();
  spdlog::info("replacing the outdated object {}", backup::kContinuousJobKey);
  co_return co_await write_job_object(&cluster->node, job);
}

}  // namespace baton::controller
