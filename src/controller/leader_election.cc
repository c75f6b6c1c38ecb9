#include "controller/leader_election.h"

#include "common/crypto.h"
#include "runtime/metrics.h"

namespace baton::controller {
namespace {

/// Its value is the leader's id, a space and a random number.
constexpr const char* kLeaderKey = "/baton/v1/controller/leader";
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kLeadershipDuration = 4s;

}  // namespace

LeaderElection::LeaderElection(Cluster& cluster) : cluster_(cluster) {
  spawn(cluster.node.executor, run_election());
}

Task<> LeaderElection::run_election() {
  auto& leader_gauge =
      metrics::get_gauge("baton_controller_is_leader", "1 if this controller repairs the cluster");
  while (true) {
    const TimePoint start_time = Clock::now();
    const StatusOr<bool> has_leadership = co_await attempt_leadership();
    if (has_leadership.ok())
      leadership_end_time_ = *has_leadership ? start_time + kLeadershipDuration : TimePoint::min();
    if (is_leader() != (leader_gauge.Value() == 1))
      spdlog::info(is_leader() ? "became the leader" : "is no longer the leader");
    leader_gauge.Set(is_leader() ? 1 : 0);
    co_await sleep_for(kRenewalInterval);
  }
}

Task<StatusOr<bool>> LeaderElection::attempt_leadership() {
  const std::string& own_id = cluster_.node.get_id();
  CO_ASSIGN_OR_RETURN(const auto entry, co_await cluster_.call_etcd(
                                            [](catalog::EtcdClient& etcd) { return etcd.get(kLeaderKey); }));
  const auto controllers = cluster_.node.catalog->list_nodes("controller");
  if (controllers.size() == 1 && controllers.front()->node().id() == own_id) co_return true;

  const int64_t revision = entry ? entry->revision : 0;
  if (std::exchange(observed_revision_, revision) != revision) observation_time_ = Clock::now();
  if (entry && !entry->value.starts_with(own_id + " ") &&
      Clock::now() - observation_time_ < kLeadershipDuration)
    co_return false;
  const Status status = co_await cluster_.call_etcd([&](catalog::EtcdClient& etcd) {
    return etcd.put(kLeaderKey, fmt::format("{} {}", own_id, generate_random_id()), revision).status();
  });
  if (!status.ok() && !absl::IsAborted(status)) co_return status;
  co_return status.ok();
}

}  // namespace baton::controller
