#pragma once

#include <optional>
#include <string>

#include "proxy/async_socket.h"
#include "proxy/options.h"
#include "proxy/primary_locator.h"
#include "proxy/replica_locator.h"
#include "proxy/session.h"
#include "proxy/startup_packet.h"

namespace baton::proxy {

/// Connects a client to a compute of its tenant, and holds it up to the wait limit while there is none.
/// It belongs to the main event loop.
class ComputeConnector {
 public:
  ComputeConnector(node::Node& node, Options options);

  /// Returns everything but the client's transport. It performs I/O on `client` only to authenticate it when
  /// the tenant is suspended.
  Task<StatusOr<SessionSetup>> connect_to_compute(AsyncSocket* client, StartupPacket packet, bool is_replica);

  /// Tries to reach the tenant's primary until it responds or is replaced, which may request a swap.
  Task<> probe_primary(std::string tenant_name) { return primaries_.probe_primary(std::move(tenant_name)); }

  void forget_timeline(TimelineId timeline);

 private:
  struct Request {
    AsyncSocket* client = nullptr;
    StartupPacket packet;
    TimePoint start_time;
    TimePoint deadline;
    catalog::TenantPtr tenant;
    /// Set once the proxy itself has authenticated the client.
    std::optional<std::string> client_key;
    std::optional<Lsn> min_replay_lsn;
  };

  /// These return an error with a SQLSTATE if it is final, and any other error to be called again.
  Task<Status> resolve_tenant(Request* request);
  Task<StatusOr<SessionSetup>> try_primary(Request* request);
  Task<StatusOr<SessionSetup>> try_replica(Request* request);
  Task<StatusOr<SessionSetup>> open_compute(Request* request, std::string address, Term term,
                                            Parameters parameters, Deadline deadline);
  Task<StatusOr<AsyncSocket>> connect_socket(std::string address, TimelineId timeline, Deadline deadline);
  Task<Status> authenticate_before_resume(Request* request, proto::LoginVerifiers logins);

  /// Abandons an attempt when its primary is replaced, and reports it while it is slow.
  Task<> supervise_attempt(catalog::TenantPtr tenant, proto::Writer writer,
                           std::shared_ptr<AbandonSignal> signal);

  /// Returns once the catalog has every change made before the call.
  Task<Status> refresh_catalog(TimePoint deadline);
  Task<> run_catalog_refresh();

  node::Node& node_;
  const Options options_;
  PrimaryLocator primaries_;
  ReplicaLocator replicas_;

  AsyncCondition refresh_finished_;
  uint64_t started_refresh_count_ = 0;
  uint64_t finished_refresh_count_ = 0;
  Status refresh_status_;
};

}  // namespace baton::proxy
