#include "controller/etcd_maintenance.h"

#include "runtime/metrics.h"

namespace baton::controller {
namespace {

constexpr Duration kAlarmPollInterval = 3s;

StatusOr<int64_t> read_current_revision(catalog::EtcdClient& etcd) {
  ASSIGN_OR_RETURN(const catalog::KeyRange range, etcd.get_prefix(catalog::kIdentityKey));
  return range.revision;
}

}  // namespace

Task<> compact_etcd_history(Cluster* cluster, const LeaderElection* election, Duration interval) {
  int64_t previous_revision = 0;
  while (true) {
    co_await sleep_for(interval);
    if (!election->is_leader()) continue;
    const Status status = co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) -> Status {
      ASSIGN_OR_RETURN(const int64_t current_revision, read_current_revision(etcd));
      const int64_t revision = std::exchange(previous_revision, current_revision);
      return revision == 0 ? OkStatus() : etcd.compact(revision);
    });
    if (!status.ok()) spdlog::warn("cannot compact the history of etcd: {}", status);
  }
}

Task<> repair_full_etcd(Cluster* cluster) {
  auto& alarm_count =
      metrics::get_counter("baton_controller_etcd_full_total", "Checks that found etcd above its size quota");
  while (true) {
    co_await sleep_for(kAlarmPollInterval);
    const Status status = co_await cluster->call_etcd([&](catalog::EtcdClient& etcd) -> Status {
      // An unreachable etcd has its own alert.
      if (!etcd.is_full().value_or(false)) return OkStatus();
      alarm_count.Increment();
      spdlog::error("etcd has exceeded its quota and refuses writes (NOSPACE); discarding its history");
      ASSIGN_OR_RETURN(const int64_t revision, read_current_revision(etcd));
      RETURN_IF_ERROR(etcd.compact(revision));
      return etcd.release_space();
    });
    if (!status.ok()) spdlog::error("cannot release the space of etcd: {}", status);
  }
}

}  // namespace baton::controller
