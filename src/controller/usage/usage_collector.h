#pragma once

#include <map>
#include <set>

#include "controller/cluster.h"
#include "controller/leader_election.h"
#include "controller/usage/usage_cache.h"
#include "protocol/tenant_health.pb.h"

namespace baton::controller {

/// Every controller copies the agents' counters, and keeps the last few hours in memory. The leader also
/// measures sizes, and merges everything into object storage.
class UsageCollector {
 public:
  UsageCollector(Cluster& cluster, const LeaderElection& election, Duration upload_interval);

  /// Copies the agents' counters now, and measures a few of the sizes that are due.
  Task<> refresh_usage();
  /// Completes one tenant's figures for the console, within 2 s.
  Task<> refresh_tenant(catalog::TenantPtr tenant);
  /// Stores everything that is in memory. It gives up within 2 s, so that it cannot prevent an exit.
  Task<> flush_usage();
  /// Object storage may have more about these hours.
  [[nodiscard]] UsageHours copy_recent_hours() const { return cache_.get_hours(); }
  [[nodiscard]] const proto::TenantUsage& get_current_usage(const proto::TenantRecord& tenant) const;
  void collect_metrics(metrics::Snapshot& snapshot) const;

 private:
  /// Without etcd there is no leader.
  [[nodiscard]] bool should_watch_quotas() const {
    return election_.is_leader() || !cluster_.node.catalog->is_current();
  }
  [[nodiscard]] proto::TenantSizeList list_quota_sizes(TimelineId timeline) const;
  Task<> load_and_measure(catalog::TenantPtr tenant);
  Task<> run_collections();
  Task<> run_uploads();
  Task<> upload_all_hours();
  Task<> collect_counters();
  Task<Status> copy_counters(std::string agent_id);
  /// A size stays valid in the next hour, unless its tenant has been deleted. Then its current size becomes
  /// 0.
  void carry_sizes_over();
  Task<Status> load_stored_hours();
  Task<Status> measure_all_sizes();
  Task<Status> upload_hours(bool includes_open_hours);
  /// Returns the commit position of `tenant`, or 0 if that is unknown.
  Task<Lsn> fetch_commit_lsn(catalog::TenantPtr tenant);
  /// The sample includes the WAL up to `commit_lsn`.
  Task<Status> measure_current_size(catalog::TenantPtr tenant, Lsn commit_lsn = Lsn());
  Task<Status> measure_retained_size(catalog::TenantPtr tenant);
  void report_quota_usage(const proto::TenantRecord& tenant, uint64_t size_bytes);

  [[nodiscard]] std::set<uint64_t> list_tenant_ids() const;
  [[nodiscard]] bool is_current_size_due(const proto::TenantRecord& tenant) const;
  [[nodiscard]] bool is_retained_size_due(const proto::TenantRecord& tenant) const;

  Cluster& cluster_;
  const LeaderElection& election_;
  const Duration upload_interval_;
  UsageCache cache_;
  bool has_loaded_stored_hours_ = false;
  /// In an outage of object storage, all open pages together block one thread.
  bool is_console_reading_store_ = false;
  /// By agent: the after_time_us of the next request.
  std::map<std::string, int64_t> cursors_;
  /// By tenant id: when this controller last found new WAL.
  std::map<uint64_t, int64_t> write_times_us_;
  /// The ids of the tenants that are above the warning threshold of their quota.
  std::set<uint64_t> warned_tenant_ids_;
};

}  // namespace baton::controller
