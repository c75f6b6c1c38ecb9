#pragma once

#include "agent/process/compute.h"

namespace baton::agent {

/// Gives a new timeline its database name, and applies each credentials_version of the tenant once. One
/// transaction makes the changes and records them, so a password that a user sets afterwards survives
/// every swap.
class Provisioner {
 public:
  /// `applied_version` is what the keepers know to be committed, or 0.
  Provisioner(std::shared_ptr<const Compute> compute, uint64_t applied_version)
      : compute_(std::move(compute)), applied_version_(applied_version) {}

  /// Does nothing if the tenant's version is applied. On a new timeline it rolls back the inherited
  /// prepared transactions that block it. On any other it returns FailedPrecondition while it is blocked.
  Task<Status> provision_tenant();
  /// Once in a term, writes the ProvisioningMarker if an earlier release has provisioned the tenant without
  /// it.
  Task<Status> update_marker();

  /// 0 while the timeline may still accept the passwords of its source, so no client may connect.
  [[nodiscard]] uint64_t get_applied_version() const { return applied_version_; }
  /// The result of the last provision_tenant.
  [[nodiscard]] const Status& get_last_result() const { return last_result_; }

 private:
  Task<Status> connect_and_provision(catalog::TenantPtr tenant);
  Task<Status> provision_in_database(SqlConnection* connection, std::string database,
                                     catalog::TenantPtr tenant);

  std::shared_ptr<const Compute> compute_;
  uint64_t applied_version_;
  /// The version of which only the password of kAdminRole has been applied.
  uint64_t admin_version_ = 0;
  bool is_marker_checked_ = false;
  Status last_result_;
};

}  // namespace baton::agent
