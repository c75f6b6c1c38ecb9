#include "controller/backup/backup_service.h"

#include "common/crypto.h"
#include "controller/backup/concurrency.h"
#include "controller/backup/continuous_job.h"
#include "controller/backup/restoration.h"
#include "controller/backup/run_records.h"
#include "controller/backup/tenant_holds.h"

namespace baton::controller {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr Duration kRetryDelay = 2s;
/// Covers a missed ReloadBackupJobsRequest.
constexpr Duration kReloadInterval = 5min;

NodeIds list_node_ids(const Cluster& cluster, const std::string& role) {
  NodeIds node_ids;
  for (const catalog::NodePtr& node : cluster.node.catalog->list_nodes(role))
    node_ids.push_back(node->node().id());
  return node_ids;
}

}  // namespace

BackupService::BackupService(Cluster& cluster, const LeaderElection& election, Duration copy_interval)
    : cluster_(cluster), election_(election), copy_interval_(copy_interval) {
  rpc::Router& router = *cluster.node.router;
  router.add_async_handler<proto::CreateBackupRequest>(std::bind_front(&BackupService::create_backup, this));
  router.add_async_handler<proto::StopBackupRequest>(std::bind_front(&BackupService::stop_backup, this));
  router.add_async_handler<proto::RestoreBackupRequest>(
      std::bind_front(&BackupService::start_restoration, this));
  router.add_async_handler<proto::GetBackupStatusRequest>(std::bind_front(&BackupService::get_status, this));
  router.add_async_handler<proto::ReloadBackupJobsRequest>(
      std::bind_front(&BackupService::reload_jobs, this));
  if (cluster.node.object_store) spawn(cluster.node.executor, run_jobs());
}

Task<StatusOr<backup::Jobs>> BackupService::read_jobs() {
  const node::Node& node = cluster_.node;
  if (!node.object_store)
    co_return absl::FailedPreconditionError("a backup needs controllers with object_store settings");
  co_return co_await call_bucket([&] { return backup::read_jobs(*node.object_store, node.secret); });
}

Task<StatusOr<backup::Jobs>> BackupService::read_reconciled_jobs() {
  if (cluster_.node.object_store) CO_RETURN_IF_ERROR(co_await reconcile_continuous_job(&cluster_));
  co_return co_await read_jobs();
}

/// Two endpoints can lead to one bucket, so this looks for an object instead of comparing names.
Task<Status> BackupService::check_is_other_bucket(proto::BackupBucket settings) {
  co_return co_await call_bucket([&] {
    const backup::Bucket own_bucket(cluster_.node.object_store);
    const std::string key = fmt::format("probe-{:016x}", generate_random_id());
    RETURN_IF_ERROR(own_bucket.root->put(key, ""));
    const Status status = backup::open_bucket(settings).root->get(key).status();
    RETURN_IF_ERROR(own_bucket.root->remove({key}));
    if (status.ok())
      return make_error(StatusCode::kInvalidArgument, "{} is the cluster's own bucket",
                        backup::format_bucket_name(settings));
    return absl::IsNotFound(status) ? OkStatus() : status;
  });
}

Task<> BackupService::announce_changed_jobs() {
  co_await cluster_.call_live_nodes<proto::Empty>(list_node_ids(cluster_, "controller"),
                                                  proto::ReloadBackupJobsRequest(), kRequestTimeout);
}

Task<StatusOr<proto::BackupReport>> BackupService::create_backup(proto::CreateBackupRequest request) {
  // This comes first, so that a deleted tenant outlasts every error.
  CO_ASSIGN_OR_RETURN(
      const backup::Records held_records,
      co_await hold_tenants(&cluster_, {request.tenant_names().begin(), request.tenant_names().end()}));
  CO_ASSIGN_OR_RETURN(const backup::Jobs jobs, co_await read_reconciled_jobs());
  CO_RETURN_IF_ERROR(co_await check_is_other_bucket(request.bucket()));
  proto::BackupJob job;
  std::vector<uint64_t> held_timelines;
  for (const auto& [timeline, record] : held_records) {
    held_timelines.push_back(timeline);
    if (record.has_history_end()) job.add_held_timelines(timeline);
  }
  CO_RETURN_IF_ERROR(co_await wait_for_archivals(&cluster_, held_records));
  const std::string continuous_name =
      jobs.continuous ? backup::format_bucket_name(jobs.continuous->bucket()) : "";
  const bool is_continuous_bucket = continuous_name == backup::format_bucket_name(request.bucket());
  if (!request.is_continuous() && !is_continuous_bucket) {
    CO_ASSIGN_OR_RETURN(proto::BackupReport report,
                        co_await back_up_once(&cluster_, request, held_timelines));
    *report.mutable_held_timelines() = job.held_timelines();
    co_return report;
  }
  if (jobs.continuous && !is_continuous_bucket) {
    co_return make_error(StatusCode::kFailedPrecondition,
                         "the cluster has a continuous backup to {}: run `baton backup stop` first",
                         continuous_name);
  }
  const uint64_t replaced_job_id = jobs.continuous ? jobs.continuous->id() : 0;
  CO_RETURN_IF_ERROR(
      (co_await BackupRun::begin(&cluster_, request.bucket(), {}, {}, replaced_job_id)).status());
  job.set_id(generate_random_id());
  *job.mutable_bucket() = request.bucket();
  CO_RETURN_IF_ERROR(co_await replace_continuous_job(&cluster_, job));
  co_await announce_changed_jobs();
  proto::BackupReport report;
  report.set_job_id(job.id());
  *report.mutable_held_timelines() = job.held_timelines();
  report.set_time_us(co_await cluster_.monitor.read_cluster_time_us());
  co_return report;
}

Task<StatusOr<proto::Empty>> BackupService::stop_backup(proto::StopBackupRequest /*request*/) {
  if (!cluster_.node.object_store) co_return proto::Empty();
  CO_ASSIGN_OR_RETURN(const backup::Jobs jobs, co_await read_jobs());
  if (jobs.continuous) CO_RETURN_IF_ERROR(co_await record_job_interruption(&cluster_, jobs.continuous->id()));
  CO_RETURN_IF_ERROR(co_await replace_continuous_job(&cluster_, std::nullopt));
  co_await announce_changed_jobs();
  co_await cluster_.call_live_nodes<proto::StreamPositions>(
      list_node_ids(cluster_, kPageServer), proto::SetBackupStreamsRequest(), kRequestTimeout);
  co_return proto::Empty();
}

Task<StatusOr<proto::BackupReport>> BackupService::start_restoration(proto::RestoreBackupRequest request) {
  CO_RETURN_IF_ERROR((co_await read_jobs()).status());
  co_await cluster_.monitor.recheck_down_nodes();
  const StatusOr<proto::BackupReport> report = co_await restore_backup(&cluster_, std::move(request));
  co_await announce_changed_jobs();
  co_return report;
}

Task<StatusOr<proto::BackupReport>> BackupService::read_status_of_other_controller() {
  proto::GetBackupStatusRequest request;
  request.set_is_forwarded(true);
  NodeIds node_ids = list_node_ids(cluster_, "controller");
  std::erase(node_ids, cluster_.node.get_id());
  for (const auto& report :
       co_await cluster_.call_live_nodes<proto::BackupReport>(node_ids, request, kRequestTimeout)) {
    if (report.ok()) co_return report;
  }
  co_return absl::UnavailableError("no controller leads and can read the cluster's bucket");
}

Task<StatusOr<proto::BackupReport>> BackupService::get_status(proto::GetBackupStatusRequest request) {
  if (!continuous_backup_ && !election_.is_leader()) {
    if (request.is_forwarded()) co_return absl::UnavailableError("this controller is not the leader");
    co_return co_await read_status_of_other_controller();
  }
  // A running backup reports its lag without etcd.
  const StatusOr<backup::Jobs> jobs = co_await (continuous_backup_ ? read_jobs() : read_reconciled_jobs());
  if (!continuous_backup_) CO_RETURN_IF_ERROR(jobs.ok() ? jobs->continuous_error : jobs.status());
  if (jobs.ok() && continuous_backup_ && !jobs->continuous) reload_time_ = {};
  if (jobs.ok() && jobs->continuous && !continuous_backup_) {
    reload_time_ = {};
    co_return absl::UnavailableError("the leading controller has not started the continuous backup yet");
  }
  proto::BackupReport report = continuous_backup_ ? continuous_backup_->make_report() : proto::BackupReport();
  if (jobs.ok() && jobs->continuous && jobs->continuous->id() != report.job_id()) {
    reload_time_ = {};
    report.set_is_starting(true);
  }
  report.set_restoration_count(jobs.ok() ? jobs->restorations.size() : running_restoration_ids_.size());
  if (report.restoration_count() > 0 && !restoration_errors_.empty()) {
    const Status& error = restoration_errors_.begin()->second;
    report.set_restoration_error(std::string(error.message()));
    report.set_is_restoration_stopped(absl::IsDataLoss(error) && running_restoration_ids_.empty());
  }
  if (const Status error = jobs.ok() ? jobs->restoration_error : jobs.status(); !error.ok())
    report.set_restoration_error(std::string(error.message()));
  report.set_time_us(get_cluster_time_us());
  co_return report;
}

Task<StatusOr<proto::Empty>> BackupService::reload_jobs(proto::ReloadBackupJobsRequest /*request*/) {
  reload_time_ = {};
  restoration_errors_.clear();
  if (election_.is_leader()) CO_RETURN_IF_ERROR(co_await start_stored_jobs());
  co_return proto::Empty();
}

Task<> BackupService::run_jobs() {
  for (bool is_record_deleted = false;; co_await sleep_for(250ms)) {
    if (!has_controller_without_record(cluster_)) {
      is_record_deleted = false;
    } else if (!is_record_deleted && cluster_.node.catalog->is_current()) {
      is_record_deleted = (co_await delete_job_record(&cluster_)).ok();
    }
    if (!election_.is_leader()) {
      // Without etcd, this controller still moves streams and reports their lag, until another one does.
      if (continuous_backup_ &&
          (cluster_.node.catalog->is_current() || (co_await read_status_of_other_controller()).ok()))
        stop_continuous_backup();
      reload_time_ = {};
      restoration_errors_.clear();
    } else if (Clock::now() >= reload_time_) {
      reload_time_ = Clock::now() + kReloadInterval;
      const Status status = co_await start_stored_jobs();
      if (!status.ok()) reload_time_ = Clock::now() + kRetryDelay;
      if (std::exchange(reload_error_, status).ok() && !status.ok())
        spdlog::info("cannot read the backup jobs: {}", status);
    }
  }
}

Task<Status> BackupService::start_stored_jobs() {
  CO_ASSIGN_OR_RETURN(const backup::Jobs jobs, co_await read_reconciled_jobs());
  if (continuous_backup_ && jobs.continuous_error.ok() &&
      (!jobs.continuous || jobs.continuous->id() != continuous_backup_->get_job_id()))
    stop_continuous_backup();
  if (jobs.continuous && !continuous_backup_) {
    continuous_backup_ = std::make_shared<ContinuousBackup>(cluster_, *jobs.continuous, copy_interval_);
    continuous_backup_->start();
  }
  for (const proto::BackupJob& job : jobs.restorations) {
    if (running_restoration_ids_.insert(job.id()).second) spawn(cluster_.node.executor, run_restoration(job));
  }
  co_return jobs.continuous_error;
}

void BackupService::stop_continuous_backup() {
  if (continuous_backup_) std::exchange(continuous_backup_, nullptr)->stop();
}

Task<> BackupService::run_restoration(proto::BackupJob job) {
  const Status status = co_await finish_restoration(&cluster_, job);
  running_restoration_ids_.erase(job.id());
  if (status.ok()) {
    restoration_errors_.erase(job.id());
    co_return;
  }
  if (std::exchange(restoration_errors_[job.id()], status).code() != status.code())
    spdlog::warn("cannot copy restored objects: {}", status);
  // Damage lasts until an operator acts, which the periodic reload notices.
  if (!absl::IsDataLoss(status)) reload_time_ = std::min(reload_time_, Clock::now() + kRetryDelay);
}

void BackupService::collect_metrics(metrics::Snapshot& snapshot) const {
  snapshot.add_gauge("baton_controller_is_backup_job_known",
                     "Whether this controller runs the continuous backup, or leads and has found none", {},
                     continuous_backup_ || (election_.is_leader() && reload_error_.ok()) ? 1 : 0);
  if (continuous_backup_) continuous_backup_->collect_metrics(snapshot);
}

}  // namespace baton::controller
