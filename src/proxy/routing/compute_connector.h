#pragma once

#include <optional>
#include <set>
#include <string>

#include "proxy/login/startup_packet.h"
#include "proxy/relay/compute_finder.h"
#include "proxy/routing/link_pool.h"
#include "proxy/routing/partition_monitor.h"
#include "proxy/routing/primary_locator.h"
#include "proxy/routing/replica_locator.h"

namespace baton::proxy {

/// Gives relay loops links to tenants' current computes. Except for the methods of ComputeFinder, it belongs
/// to the main event loop.
class ComputeConnector final : public ComputeFinder {
 public:
  ComputeConnector(node::Node& node, PrimaryLocator& primaries, LinkPool& links,
                   const PartitionMonitor& partition_monitor, Duration wait_limit)
      : node_(node),
        primaries_(primaries),
        links_(links),
        partition_monitor_(partition_monitor),
        wait_limit_(wait_limit),
        replicas_(node) {}

  /// Each makes one attempt. After a failure it returns when the next one is worthwhile.
  Task<StatusOr<Destination>> try_primary(RelayLoop* loop, catalog::TenantPtr tenant, TimePoint start_time,
                                          TimePoint deadline);
  Task<StatusOr<Destination>> try_replica(RelayLoop* loop, catalog::TenantPtr tenant, TimePoint start_time,
                                          TimePoint deadline, std::optional<Lsn>* min_replay_lsn,
                                          bool is_dump = false);
  /// A primary's answer has passed the term check.
  Task<StatusOr<RoleLogin>> fetch_login(Destination destination, StartupPacket packet, TimePoint deadline);

  void forget_timeline(TimelineId timeline);

  void find_destination(RelayLoop* loop, Route route, TimePoint start_time,
                        std::function<void(StatusOr<Destination>)> callback) override;
  void find_outcome(LinkPtr link, OutcomeQuery query,
                    std::function<void(StatusOr<TermOutcome>)> callback) override;
  void suspect_compute(LinkPtr link) override;
  void watch_suspension(LinkPtr link) override;

 private:
  Task<StatusOr<Destination>> try_route(RelayLoop* loop, Route route, TimePoint start_time);
  Task<StatusOr<TermOutcome>> resolve_link(LinkPtr link, OutcomeQuery query);
  /// Also returns once no session refers to the link.
  Task<> wait_for_resumption(std::weak_ptr<LinkHandle> weak_link);

  /// Returns a signal that is abandoned when the primary is replaced. Until the caller abandons it, the
  /// attempt counts toward a swap once it is slow. With `probed_compute`, a slow attempt only starts
  /// probe_gateway.
  std::shared_ptr<AbandonSignal> start_attempt(const catalog::TenantPtr& tenant, const proto::Writer& writer,
                                               std::optional<ComputeAddress> probed_compute = std::nullopt);
  Task<> supervise_attempt(catalog::TenantPtr tenant, proto::Writer writer,
                           std::optional<ComputeAddress> probed_compute,
                           std::shared_ptr<AbandonSignal> signal);
  /// Counts toward a swap only if the gateway is silent: a login also waits for locks, pages and drains.
  Task<> probe_gateway(catalog::TenantPtr tenant, proto::Writer writer, ComputeAddress compute);
  /// Waits for the next attempt, and returns `error` with the compute's name.
  Task<Status> handle_failed_attempt(catalog::TenantPtr tenant, proto::Writer writer, TimePoint start_time,
                                     Status error);
  Task<Status> wait_for_primary(catalog::TenantPtr tenant, PrimaryLocator::Location location,
                                TimePoint start_time, TimePoint deadline);

  node::Node& node_;
  PrimaryLocator& primaries_;
  LinkPool& links_;
  const PartitionMonitor& partition_monitor_;
  const Duration wait_limit_;
  ReplicaLocator replicas_;
  std::set<ComputeAddress> probed_computes_;
};

}  // namespace baton::proxy
