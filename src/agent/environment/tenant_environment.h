#pragma once

#include "agent/context.h"

namespace baton::agent {

/// Decides whether this machine may run a tenant's computes; see src/environment/README.md. The checks return
/// FailedPrecondition if it may not, and another error if that is unknown.
class TenantEnvironment {
 public:
  explicit TenantEnvironment(Context& context) : context_(context) {}

  /// `requirements_file` is that of a page server's reply.
  Task<Status> check_start(catalog::TenantPtr tenant, std::string requirements_file, bool is_replica);
  /// Checks the last known requirements, except the libraries that a postmaster has already loaded.
  Task<Status> check_running_computes(catalog::TenantPtr tenant);

  void set_recorded_requirements(proto::Requirements requirements) { recorded_ = std::move(requirements); }
  /// The same for this agent's primary. Also tells the tenant's other agents, so call it periodically.
  void publish_requirements(const proto::TenantRecord& tenant, proto::Requirements requirements);

  [[nodiscard]] const proto::Requirements& get_recorded_requirements() const { return recorded_; }
  /// Returns the last known requirements, with those of the settings.
  [[nodiscard]] proto::Requirements get_requirements(const proto::TenantRecord& tenant) const;
  /// The requirements that the last check found unmet.
  [[nodiscard]] const Status& get_error() const { return error_; }

 private:
  Task<Status> update_error(proto::Requirements requirements);

  Context& context_;
  proto::Requirements recorded_;
  Status error_;
  /// Unset until the tenant has had a requirement.
  std::optional<TimePoint> next_notice_time_;
};

}  // namespace baton::agent
