#include "compute/log/lease_monitor.h"

#include <sys/socket.h>

#include <array>
#include <string_view>
#include <utility>

#include "common/agent_lease.h"
#include "compute/control/clean_stop.h"
#include "compute/start_gate.h"

namespace baton::compute {

bool LeaseMonitor::read_renewals() {
  std::array<char, 4096> bytes;
  const ssize_t size_bytes = recv(get_agent_descriptor(), bytes.data(), bytes.size(), MSG_DONTWAIT);
  if (size_bytes <= 0) return false;
  is_term_ready_ |= std::string_view(bytes.data(), size_bytes).find(kTermReadyByte) != std::string_view::npos;
  return true;
}

bool LeaseMonitor::has_lease_expired(TimePoint now, Lsn commit_lsn, bool has_quorum) {
  if (now < next_check_time_ || get_agent_descriptor() < 0) return false;
  next_check_time_ = now + kLeaseRenewalInterval;
  const bool is_renewed = read_renewals();
  const bool has_committed = std::exchange(commit_lsn_, commit_lsn) != commit_lsn;
  const bool is_waiting_for_agent = is_stopped_cleanly() ? !has_committed : !is_term_ready_;
  if (is_renewed || !is_waiting_for_agent || !has_quorum) renewal_time_ = now;
  return now >= renewal_time_ + kAgentLeaseDuration;
}

}  // namespace baton::compute
