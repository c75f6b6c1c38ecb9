#include "controller/operation/reconciler.h"

#include <random>

#include "common/crypto.h"
#include "controller/operation/executor.h"
#include "controller/tenant/retention.h"
#include "controller/tenant/retention_clock.h"

namespace baton::controller {
namespace {

constexpr Duration kRoundInterval = 1s;
constexpr size_t kMaxSubmissionsPerRound = 24;

}  // namespace

Task<> reconcile_operations(Cluster* cluster, const LeaderElection* election) {
  // Each round repeats what has failed in the previous one.
  for (std::mt19937_64 random(generate_random_id());; co_await sleep_for(kRoundInterval)) {
    if (!cluster->node.catalog->is_current()) continue;
    (co_await cluster->operations->resume_operations(election->is_leader())).IgnoreError();
    if (!election->is_leader()) continue;
    std::vector<proto::Operation> operations;
    const int64_t time_us = cluster->monitor.has_compared_clocks() ? get_earliest_time_us() : 0;
    for (const catalog::TenantPtr& tenant : cluster->node.catalog->list_tenants()) {
      if (auto operation = derive_operation(*tenant, time_us)) operations.push_back(*std::move(operation));
    }
    std::ranges::shuffle(operations, random);
    std::vector<Task<StatusOr<proto::Operation>>> submissions;
    for (size_t index = 0; index < operations.size() && index < kMaxSubmissionsPerRound; ++index)
      submissions.push_back(cluster->operations->submit_operation(operations[index]));
    co_await await_all(std::move(submissions));
  }
}

}  // namespace baton::controller
