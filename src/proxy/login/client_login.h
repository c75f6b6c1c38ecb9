#pragma once

#include <optional>

#include "proxy/login/password_index.h"
#include "proxy/options.h"
#include "proxy/relay/client_connection.h"
#include "proxy/routing/compute_connector.h"
#include "proxy/routing/loop_balancer.h"
#include "proxy/routing/tenant_resolver.h"

namespace baton::proxy {

/// Authenticates clients against their tenants' roles, and holds them up to the wait limit while the tenant
/// has no compute. It belongs to the main event loop.
class ClientLogin {
 public:
  struct Result {
    SessionIdentity identity;
    Destination destination;
  };

  ClientLogin(node::Node& node, const Options& options, PrimaryLocator& primaries,
              ComputeConnector& connector, const LoopBalancer& balancer,
              const PartitionMonitor& partition_monitor)
      : node_(node),
        options_(options),
        primaries_(primaries),
        connector_(connector),
        balancer_(balancer),
        partition_monitor_(partition_monitor),
        tenants_(node),
        password_index_(node) {}

  /// Stops before AuthenticationOk. The compute makes the remaining login checks when it opens the session.
  Task<StatusOr<Result>> log_in(AsyncSocket* client, StartupPacket packet, bool is_replica);

 private:
  struct Request {
    AsyncSocket* client = nullptr;
    SessionIdentity identity;
    TimePoint start_time;
    TimePoint deadline;
    /// The verifier whose password the client has proved.
    std::optional<ScramVerifier> proved_verifier;
    /// The password that the client has proved, if the proxy knows it from the catalog.
    std::optional<std::string> proved_password;
    std::optional<Lsn> min_replay_lsn;
    /// The timeline and the credentials_version of the record that the client may start.
    std::pair<uint64_t, uint64_t> resumable_credentials;
  };

  /// Returns an error with a SQLSTATE if it is final, and any other error to be called again.
  Task<StatusOr<Destination>> try_login(Request* request);
  Task<StatusOr<catalog::TenantPtr>> find_tenant(Request* request);
  /// Gives an error of the password exchange a SQLSTATE, because the exchange cannot be repeated.
  [[nodiscard]] Status convert_exchange_error(const Status& status) const;
  Task<Status> check_password_before_resume(Request* request, catalog::TenantPtr tenant);
  /// Returns `refusal` only if etcd and the keepers now confirm `tenant` and `writer`, from which it follows.
  Task<Status> confirm_refusal(catalog::TenantPtr tenant, proto::Writer writer, Status refusal);
  Task<Status> check_generated_password(Request* request, std::string password);
  Task<Status> check_password(Request* request, std::string verifier_text);
  Task<Status> run_exchange(Request* request, ScramVerifier verifier);
  [[nodiscard]] ScramVerifier make_mock_for_role(const StartupPacket& packet) const;

  node::Node& node_;
  const Options& options_;
  PrimaryLocator& primaries_;
  ComputeConnector& connector_;
  const LoopBalancer& balancer_;
  const PartitionMonitor& partition_monitor_;
  TenantResolver tenants_;
  PasswordIndex password_index_;
};

}  // namespace baton::proxy
