#pragma once

#include <memory>

#include "agent/process/compute.h"

namespace baton::agent {

/// Returns what a running primary has recorded.
StatusOr<proto::Requirements> read_requirements(const Compute& primary);

/// Has a primary scan the catalogs whose requirements are incomplete or obsolete.
class RequirementScanner {
 public:
  explicit RequirementScanner(std::shared_ptr<const Compute> primary) : primary_(std::move(primary)) {}

  /// Call it periodically, but not during a suspension, because a scan writes WAL.
  Task<Status> scan_if_needed();

 private:
  std::shared_ptr<const Compute> primary_;
  /// The settings and requirements before the last scan.
  std::string scanned_state_;
  Duration retry_delay_{};
  TimePoint retry_time_;
};

/// Has a new primary commit its machine's fingerprints as the required ones if `is_upgrading`, and otherwise
/// the end of an earlier upgrade.
Task<Status> record_upgrade_state(std::shared_ptr<const Compute> primary, bool is_upgrading);

}  // namespace baton::agent
