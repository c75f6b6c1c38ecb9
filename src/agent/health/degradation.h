#pragma once

#include "agent/term/primary.h"

namespace baton::agent {

/// Runs until `primary` ends. While this machine is slow, it sends DegradationReports to the successors on
/// other hosts. They decide, because a round trip from a degraded machine can take longer than the whole
/// swap.
Task<> report_degradation(Context* context, std::shared_ptr<const Primary> primary);

/// A successor's driver of the DegradationPolicy for one tenant.
class DegradationDetector {
 public:
  explicit DegradationDetector(Context& context) : context_(context) {}

  /// Returns the reason for replacing the reported primary, if this agent should do so now.
  Task<std::optional<std::string>> handle_report(proto::DegradationReport report, catalog::TenantPtr tenant);

 private:
  Context& context_;
  consensus::DegradationPolicy policy_;
  bool is_checking_capacity_ = false;
};

}  // namespace baton::agent
