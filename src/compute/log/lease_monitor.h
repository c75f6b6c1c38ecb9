#pragma once

#include "common/ids.h"
#include "common/units.h"

namespace baton::compute {

/// The proposer's side of common/agent_lease.h.
class LeaseMonitor {
 public:
  /// Returns whether the compute must exit. A clean stop that still commits WAL may finish first, and without
  /// a quorum no successor could start.
  bool has_lease_expired(TimePoint now, Lsn commit_lsn, bool has_quorum);

 private:
  bool read_renewals();

  TimePoint next_check_time_;
  TimePoint renewal_time_ = Clock::now();
  Lsn commit_lsn_;
  bool is_term_ready_ = false;
};

}  // namespace baton::compute
