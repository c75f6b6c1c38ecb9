#pragma once

#include <functional>

#include "agent/process/spare_compute.h"

namespace baton::agent {

/// A successor's readiness to replace a busy primary on another agent: it keeps a spare compute for as long
/// as that agent renews it, and detects the loss of that machine sooner than the keepers do.
class Standby : public std::enable_shared_from_this<Standby> {
 public:
  using LossHandler = std::function<void(Term term, const std::string& reason)>;

  Standby(Context& context, LossHandler handle_loss)
      : context_(context), handle_loss_(std::move(handle_loss)), spare_(context) {}

  Status renew(catalog::TenantPtr tenant, const proto::KeepSpareRequest& request);
  /// Ends the standby. Returns null if there is no spare.
  std::shared_ptr<Compute> take_spare();
  /// Continues with a spare that an abandoned swap did not use.
  void return_spare(std::shared_ptr<Compute> compute);

 private:
  static Task<> watch_primary(std::shared_ptr<Standby> self);
  Task<bool> probe_agent(std::string address);
  /// Returns nullopt unless a quorum answers promptly.
  Task<std::optional<Lsn>> read_flush_lsn();

  Context& context_;
  LossHandler handle_loss_;
  SpareCompute spare_;
  catalog::TenantPtr tenant_;
  TimePoint expiry_ = TimePoint::min();
  bool is_watching_ = false;
};

}  // namespace baton::agent
