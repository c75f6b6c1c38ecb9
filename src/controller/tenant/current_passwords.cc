#include "controller/tenant/current_passwords.h"

#include "consensus/quorum.h"
#include "log_client/log_reader.h"
#include "protocol/disaster_recovery.pb.h"

namespace baton::controller {
namespace {

/// Covers a swap.
constexpr Duration kRetryTimeout = 5s;
constexpr Duration kRequestTimeout = 2s;

Task<StatusOr<proto::LoginVerifiers>> read_verifiers(Cluster* cluster, proto::TenantRecord tenant,
                                                     bool locks_roles) {
  CO_ASSIGN_OR_RETURN(const auto states, co_await log_client::read_quorum_states(
                                             cluster->node.client.get(), TimelineId(tenant.timeline()),
                                             tenant.keepers(), kRequestTimeout));
  consensus::QuorumView view(tenant.keepers());
  for (const proto::LogState& state : states) view.update_state(state);
  const proto::Writer* writer = consensus::find_latest_writer(view);
  if (writer == nullptr || writer->credentials_version() == 0) co_return tenant.inherited_verifiers();
  if (writer->has_logins()) {
    proto::LoginVerifiers verifiers;
    verifiers.set_credentials_version(writer->logins().credentials_version());
    *verifiers.mutable_roles() = writer->logins().default_roles();
    *verifiers.mutable_verifiers_by_oid() = writer->logins().verifiers_by_oid();
    *verifiers.mutable_other_verifiers_by_oid() = writer->logins().other_verifiers_by_oid();
    verifiers.set_timeline(tenant.timeline());
    // Agents of earlier releases have stored only these.
    for (const auto& [role, verifier] : writer->logins().roles()) {
      if (role == kOwnerRole || role == kAdminRole) (*verifiers.mutable_roles())[role] = verifier;
    }
    co_return verifiers;
  }
  proto::ReadPasswordsRequest request;
  request.set_timeline(tenant.timeline());
  request.set_locks_roles(locks_roles);
  CO_ASSIGN_OR_RETURN(auto verifiers, co_await cluster->call_node<proto::LoginVerifiers>(
                                          writer->agent_id(), request, kRequestTimeout));
  verifiers.set_timeline(tenant.timeline());
  co_return verifiers;
}

}  // namespace

Task<proto::LoginVerifiers> read_current_passwords(Cluster* cluster, proto::TenantRecord tenant,
                                                   bool locks_roles) {
  proto::LoginVerifiers verifiers;
  const Status status = co_await retry_until(Clock::now() + kRetryTimeout, [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(verifiers, co_await read_verifiers(cluster, tenant, locks_roles));
    co_return OkStatus();
  });
  if (!status.ok()) spdlog::warn("cannot read the current passwords of tenant {}: {}", tenant.name(), status);
  co_return verifiers;
}

}  // namespace baton::controller
