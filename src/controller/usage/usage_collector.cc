#include "controller/usage/usage_collector.h"

#include "catalog/timeline_records.h"
#include "controller/placement/load_monitor.h"
#include "controller/tenant/deleted_tenants.h"
#include "controller/usage/usage_objects.h"

namespace baton::controller {
namespace {

using proto::TenantRecord;

constexpr int kCollectionsPerUpload = 30;
/// A retained size costs a listing of the tenant's objects.
constexpr int kUploadsPerListing = 12;
constexpr Duration kRequestTimeout = 2s;
/// A size that was measured this soon after a write may precede the write's ingest.
constexpr std::chrono::microseconds kIngestDelay = 5s;
constexpr Duration kCommitLsnTimeout = 500ms;
constexpr Duration kLastCollectionTimeout = 300ms;
constexpr Duration kLastUploadTimeout = 1s;
constexpr size_t kMaxConcurrentMeasurementCount = 8;

proto::SizeSample make_sample(const TenantRecord& tenant, uint64_t size_bytes) {
  proto::SizeSample sample;
  sample.set_time_us(get_unix_time_us());
  sample.set_size_bytes(size_bytes);
  sample.set_timeline(tenant.timeline());
  return sample;
}

StatusOr<uint64_t> sum_object_sizes(object_store::ObjectStore& store, const TenantRecord& tenant) {
  std::set<uint64_t> timelines(tenant.former_timelines().begin(), tenant.former_timelines().end());
  timelines.insert(tenant.timeline());
  uint64_t size_bytes = 0;
  for (const uint64_t timeline : timelines) {
    ASSIGN_OR_RETURN(const auto objects, store.list(to_string(TimelineId(timeline)) + "/"));
    for (const object_store::ObjectInfo& object : objects) size_bytes += object.size_bytes;
  }
  return size_bytes;
}

struct Completion {
  AsyncCondition condition;
  bool is_done = false;
};

Task<> run_and_notify(Task<> task, std::shared_ptr<Completion> completion) {
  co_await std::move(task);
  completion->is_done = true;
  completion->condition.notify_all();
}

/// After `timeout`, `task` continues in the background.
Task<> wait_with_timeout(Task<> task, Duration timeout) {
  const Executor executor = co_await asio::this_coro::executor;
  const auto completion = std::make_shared<Completion>(AsyncCondition(executor));
  spawn(executor, run_and_notify(std::move(task), completion));
  co_await completion->condition.wait_until([&] { return completion->is_done; }, Clock::now() + timeout);
}

}  // namespace

UsageCollector::UsageCollector(Cluster& cluster, const LeaderElection& election, Duration upload_interval)
    : cluster_(cluster), election_(election), upload_interval_(upload_interval) {
  cluster.node.router->add_handler<proto::ListTenantSizesRequest>(
      [this](const rpc::Responder& responder, proto::ListTenantSizesRequest&& request, std::string_view) {
        responder.reply(list_quota_sizes(TimelineId(request.timeline())));
      });
  spawn(cluster.node.executor, run_collections());
  if (cluster.node.object_store) spawn(cluster.node.executor, run_uploads());
}

Task<> UsageCollector::refresh_usage() {
  co_await collect_counters();
  std::vector<Task<Status>> measurements;
  for (const catalog::TenantPtr& tenant : cluster_.node.catalog->list_tenants()) {
    if (measurements.size() >= kMaxConcurrentMeasurementCount) break;
    if (is_current_size_due(*tenant)) measurements.push_back(measure_current_size(tenant));
    if (is_retained_size_due(*tenant)) measurements.push_back(measure_retained_size(tenant));
  }
  co_await await_all(std::move(measurements));
}

Task<> UsageCollector::refresh_tenant(catalog::TenantPtr tenant) {
  return wait_with_timeout(load_and_measure(std::move(tenant)), kRequestTimeout);
}

Task<> UsageCollector::load_and_measure(catalog::TenantPtr tenant) {
  if (is_current_size_due(*tenant)) (co_await measure_current_size(tenant)).IgnoreError();
  if (!cluster_.node.object_store || std::exchange(is_console_reading_store_, true)) co_return;
  if (!has_loaded_stored_hours_) (co_await load_stored_hours()).IgnoreError();
  if (is_retained_size_due(*tenant)) (co_await measure_retained_size(tenant)).IgnoreError();
  is_console_reading_store_ = false;
}

proto::TenantSizeList UsageCollector::list_quota_sizes(TimelineId timeline) const {
  proto::TenantSizeList list;
  for (const catalog::TenantPtr& tenant : cluster_.node.catalog->list_tenants()) {
    if (tenant->storage_quota_bytes() != 0 &&
        (timeline == TimelineId() || timeline.value == tenant->timeline()))
      *list.add_sizes() = get_current_usage(*tenant).current();
  }
  return list;
}

Task<> UsageCollector::flush_usage() {
  if (!cluster_.node.object_store) co_return;
  co_await wait_with_timeout(collect_counters(), kLastCollectionTimeout);
  co_await wait_with_timeout(upload_all_hours(), kLastUploadTimeout);
}

Task<> UsageCollector::upload_all_hours() {
  Status status;
  do {
    status = co_await upload_hours(/*includes_open_hours=*/true);
  } while (absl::IsFailedPrecondition(status));
  if (!status.ok()) spdlog::warn("cannot store the latest usage: {}", status);
}

const proto::TenantUsage& UsageCollector::get_current_usage(const TenantRecord& tenant) const {
  return cache_.find_usage(get_hour(get_unix_time_us()), catalog::get_tenant_id(tenant).value);
}

void UsageCollector::collect_metrics(metrics::Snapshot& snapshot) const {
  if (!should_watch_quotas()) return;
  for (const catalog::TenantPtr& tenant : cluster_.node.catalog->list_tenants()) {
    const auto add_gauge = [&](const char* name, const char* help, double value) {
      if (value > 0)
        snapshot.add_gauge(name, help, {{"tenant", tenant->name()}, {"project", tenant->project()}}, value);
    };
    const proto::TenantUsage& usage = get_current_usage(*tenant);
    const auto current_bytes = static_cast<double>(usage.current().size_bytes());
    add_gauge("baton_tenant_current_bytes", "The size of all logged relations", current_bytes);
    add_gauge("baton_tenant_retained_bytes", "The tenant's objects in the bucket",
              static_cast<double>(usage.retained().size_bytes()));
    if (tenant->storage_quota_bytes() == 0) continue;
    add_gauge("baton_tenant_storage_quota_usage_ratio", "The current size divided by the storage quota",
              current_bytes / static_cast<double>(tenant->storage_quota_bytes()));
  }
}

Task<> UsageCollector::run_collections() {
  while (true) {
    co_await sleep_for(upload_interval_ / kCollectionsPerUpload);
    co_await collect_counters();
    if (!should_watch_quotas()) continue;
    for (const catalog::TenantPtr& tenant : cluster_.node.catalog->list_tenants()) {
      if (tenant->storage_quota_bytes() == 0) continue;
      if (is_current_size_due(*tenant)) (co_await measure_current_size(tenant)).IgnoreError();
      report_quota_usage(*tenant, get_current_usage(*tenant).current().size_bytes());
    }
  }
}

Task<> UsageCollector::run_uploads() {
  while (true) {
    co_await sleep_for(upload_interval_);
    Status status = co_await load_stored_hours();
    if (status.ok()) {
      const bool is_leader = election_.is_leader();
      if (is_leader) status = co_await measure_all_sizes();
      status.Update(co_await upload_hours(is_leader));
      if (is_leader) {
        status.Update(co_await run_blocking(cluster_.node.blocking_executor, [this] {
          return summarize_missing_days(*cluster_.node.object_store, get_hour(get_unix_time_us()));
        }));
      }
    }
    if (!status.ok()) spdlog::warn("cannot record all usage yet: {}", status);
  }
}

Task<> UsageCollector::collect_counters() {
  std::vector<Task<Status>> copies;
  for (const catalog::NodePtr& record : cluster_.node.catalog->list_nodes(kAgent)) {
    if (cluster_.is_live(record->node().id())) copies.push_back(copy_counters(record->node().id()));
  }
  co_await await_all(std::move(copies));
  carry_sizes_over();
}

Task<Status> UsageCollector::copy_counters(std::string agent_id) {
  proto::ListUsageRequest request;
  request.set_after_time_us(cursors_[agent_id]);
  CO_ASSIGN_OR_RETURN(const auto list,
                      co_await cluster_.call_node<proto::UsageList>(agent_id, request, kRequestTimeout));
  cursors_[agent_id] = list.time_us();
  for (const auto& [hour, hourly_usage] : list.hours()) {
    std::map<uint64_t, uint64_t> previous_wal_bytes;
    for (const auto& [tenant_id, usage] : hourly_usage.tenants())
      previous_wal_bytes[tenant_id] = sum_compute_usage(cache_.find_usage(hour, tenant_id)).wal_bytes();
    cache_.merge_hour(hour, hourly_usage);
    for (const auto& [tenant_id, wal_bytes] : previous_wal_bytes) {
      if (sum_compute_usage(cache_.find_usage(hour, tenant_id)).wal_bytes() > wal_bytes)
        write_times_us_[tenant_id] = get_unix_time_us();
    }
  }
  co_return OkStatus();
}

void UsageCollector::carry_sizes_over() {
  const int64_t time_us = get_unix_time_us();
  for (const catalog::TenantPtr& tenant : cluster_.node.catalog->list_tenants())
    cache_.carry_sizes_over(*tenant, time_us);
  if (cluster_.node.catalog->is_current())
    cache_.end_sizes(UsageCache::Size::kCurrent, list_tenant_ids(), time_us);
}

std::set<uint64_t> UsageCollector::list_tenant_ids() const {
  std::set<uint64_t> tenant_ids;
  for (const catalog::TenantPtr& tenant : cluster_.node.catalog->list_tenants())
    tenant_ids.insert(catalog::get_tenant_id(*tenant).value);
  return tenant_ids;
}

Task<Status> UsageCollector::load_stored_hours() {
  const int64_t current_hour = get_hour(get_unix_time_us());
  for (int64_t hour = current_hour - 1; hour <= current_hour; ++hour) {
    CO_ASSIGN_OR_RETURN(const proto::HourlyUsage stored,
                        co_await run_blocking(cluster_.node.blocking_executor,
                                              [&] { return read_hour(*cluster_.node.object_store, hour); }));
    cache_.merge_hour(hour, stored);
  }
  has_loaded_stored_hours_ = true;
  carry_sizes_over();
  co_return OkStatus();
}

Task<Status> UsageCollector::measure_all_sizes() {
  Status status;
  for (const catalog::TenantPtr& tenant : cluster_.node.catalog->list_tenants()) {
    // The agents' reports of writes do not outlast a restart.
    const Lsn commit_lsn = co_await fetch_commit_lsn(tenant);
    if (is_current_size_due(*tenant) || commit_lsn > Lsn(get_current_usage(*tenant).current().commit_lsn()))
      status.Update(co_await measure_current_size(tenant, commit_lsn));
    if (is_retained_size_due(*tenant)) CO_RETURN_IF_ERROR(co_await measure_retained_size(tenant));
  }
  std::set<uint64_t> retained_ids = list_tenant_ids();
  CO_ASSIGN_OR_RETURN(const auto deleted_tenants, co_await list_deleted_tenants(&cluster_));
  retained_ids.merge(list_tenant_ids());
  for (const DeletedTenant& tenant : deleted_tenants)
    retained_ids.insert(catalog::get_tenant_id(tenant.record).value);
  cache_.end_sizes(UsageCache::Size::kRetained, retained_ids, get_unix_time_us());
  for (const DeletedTenant& tenant : deleted_tenants) {
    if (is_retained_size_due(tenant.record))
      CO_RETURN_IF_ERROR(co_await measure_retained_size(std::make_shared<TenantRecord>(tenant.record)));
  }
  co_return status;
}

Task<Status> UsageCollector::upload_hours(bool includes_open_hours) {
  const int64_t current_hour = get_hour(get_unix_time_us());
  const UsageHours uploads = cache_.select_uploads(current_hour, includes_open_hours);
  CO_RETURN_IF_ERROR(co_await run_blocking(cluster_.node.blocking_executor, [&] {
    return store_hours(*cluster_.node.object_store, uploads, current_hour);
  }));
  cache_.confirm_uploads(uploads, current_hour);
  co_return OkStatus();
}

Task<Lsn> UsageCollector::fetch_commit_lsn(catalog::TenantPtr tenant) {
  Lsn commit_lsn;
  if (tenant->state() != TenantRecord::ACTIVE ||
      !consensus::has_quorum(tenant->keepers(), std::bind_front(&Cluster::is_live, &cluster_)))
    co_return commit_lsn;
  if (const auto view = co_await cluster_.read_quorum_view(*tenant, kCommitLsnTimeout); view.ok()) {
    for (const auto& [keeper_id, state] : view->get_states())
      commit_lsn = std::max(commit_lsn, Lsn(state.commit_lsn()));
  }
  co_return commit_lsn;
}

Task<Status> UsageCollector::measure_current_size(catalog::TenantPtr tenant, Lsn commit_lsn) {
  CO_ASSIGN_OR_RETURN(const uint64_t size_bytes,
                      co_await fetch_tenant_size_bytes(&cluster_, tenant, commit_lsn));
  proto::SizeSample sample = make_sample(*tenant, size_bytes);
  sample.set_commit_lsn(commit_lsn.value);
  *cache_.update_usage(*tenant, get_unix_time_us()).mutable_current() = sample;
  if (!is_current_size_due(*tenant)) write_times_us_.erase(catalog::get_tenant_id(*tenant).value);
  co_return OkStatus();
}

Task<Status> UsageCollector::measure_retained_size(catalog::TenantPtr tenant) {
  CO_ASSIGN_OR_RETURN(const uint64_t size_bytes, co_await run_blocking(cluster_.node.blocking_executor, [&] {
                        return sum_object_sizes(*cluster_.node.object_store, *tenant);
                      }));
  *cache_.update_usage(*tenant, get_unix_time_us()).mutable_retained() = make_sample(*tenant, size_bytes);
  co_return OkStatus();
}

void UsageCollector::report_quota_usage(const TenantRecord& tenant, uint64_t size_bytes) {
  constexpr uint64_t kWarningPercentage = 80;
  const uint64_t percentage = 100 * size_bytes / tenant.storage_quota_bytes();
  const uint64_t tenant_id = catalog::get_tenant_id(tenant).value;
  if (percentage < kWarningPercentage) {
    warned_tenant_ids_.erase(tenant_id);
  } else if (warned_tenant_ids_.insert(tenant_id).second) {
    cluster_.node.events->record_event(TimelineId(tenant.timeline()), "storage_quota",
                                       fmt::format("the relations use {}% of the storage quota of {} MiB",
                                                   percentage, tenant.storage_quota_bytes() / kMiB));
  }
}

bool UsageCollector::is_current_size_due(const TenantRecord& tenant) const {
  const proto::SizeSample& sample = get_current_usage(tenant).current();
  const auto write_time = write_times_us_.find(catalog::get_tenant_id(tenant).value);
  const bool has_written =
      write_time != write_times_us_.end() && sample.time_us() < write_time->second + kIngestDelay.count();
  return tenant.state() == TenantRecord::ACTIVE && (has_written || sample.timeline() != tenant.timeline());
}

bool UsageCollector::is_retained_size_due(const TenantRecord& tenant) const {
  const proto::SizeSample& sample = get_current_usage(tenant).retained();
  const auto age = (get_unix_time_us() - sample.time_us()) * 1us;
  return cluster_.node.object_store && tenant.state() != TenantRecord::CREATING &&
         (age >= kUploadsPerListing * upload_interval_ || sample.timeline() == 0);
}

}  // namespace baton::controller
