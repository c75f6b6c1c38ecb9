#pragma once

#include <string>

#include "agent/admission.h"
#include "agent/process/confinement.h"
#include "consensus/swap_policy.h"
#include "runtime/settings.h"

namespace baton::agent {

/// The agent's settings; see docs/configuration/agent.md.
struct Options {
  PortRange compute_ports;
  std::string compute_user;
  uint64_t compute_memory_bytes = 0;
  uint64_t private_memory_limit_bytes = 0;
  uint64_t min_free_memory_bytes = 0;
  uint64_t min_free_disk_bytes = 0;
  size_t max_compute_count = 0;
  size_t max_concurrent_start_count = 0;
  Duration hang_timeout;
  Duration stop_keeper_timeout;
  uint64_t spare_wal_bytes_per_second = 0;
  int prewarm_worker_count = 0;
  consensus::SwapPolicyOptions policy;
  Confinement confinement;
};

Options read_options(Settings& settings);

}  // namespace baton::agent
