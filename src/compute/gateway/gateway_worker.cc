#include "compute/gateway/gateway_worker.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include "common/scheduling.h"
#include "compute/gateway/connection_routing.h"
#include "compute/gateway/gateway.h"
#include "compute/gateway/mailbox.h"

#include "compute/postgres_api.h"

extern "C" {
#include "postmaster/bgworker.h"
#include "postmaster/interrupt.h"
#include "postmaster/postmaster.h"
}

namespace baton::compute::gateway {
namespace {

constexpr int kDefaultMaxSessionCount = 10'000;
constexpr int kAgentConnectionCount = 2;

int max_session_count = kDefaultMaxSessionCount;

size_t get_core_count() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : sysconf(_SC_NPROCESSORS_ONLN);
}

/// Each backend has about 3 MB of private memory, and more of them would only queue at the page servers.
size_t get_max_page_waiter_count() {
  constexpr size_t kMinCount = 32;
  constexpr size_t kBuffersPerBackend = 4 * kMiB / BLCKSZ;
  return std::max({kMinCount, 2 * get_core_count(), NBuffers / kBuffersPerBackend});
}

void handle_shutdown_signal(int /*signal_number*/) {
  ShutdownRequestPending = true;
  wake_gateway(Urgency::kImmediate);
}

}  // namespace

extern "C" PGDLLEXPORT void baton_run_gateway(Datum /*argument*/) {
  before_shmem_exit(
      [](int /*code*/, Datum /*argument*/) {
        shared_state.gateway->has_exited = true;
        // A compute without its gateway serves nobody.
        if (getppid() == PostmasterPid) kill(PostmasterPid, SIGINT);
      },
      0);
  pqsignal(SIGTERM, handle_shutdown_signal);
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  BackgroundWorkerUnblockSignals();
  request_short_time_slice();
  // Each pooled backend takes a descriptor.
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  Gateway gateway({.core_count = get_core_count(),
                   .max_backend_count = static_cast<size_t>(MaxConnections),
                   .max_page_waiter_count = get_max_page_waiter_count()});
  while (!ShutdownRequestPending) gateway.run_iteration();
}

void init_gateway() {
  DefineCustomIntVariable("baton.max_sessions", "The maximum number of client connections.",
                          "max_connections limits the backends that they share.", &max_session_count,
                          kDefaultMaxSessionCount, 1, 100'000, PGC_POSTMASTER, 0, nullptr, nullptr, nullptr);
  ExtraConnections = kAgentConnectionCount;
  init_shared_state(kSlotsPerSession * max_session_count, MaxConnections);
  if (const Status status = open_mailbox(); !status.ok()) {
    ereport(FATAL, errmsg("%s", std::string(status.message()).c_str()));
  }
  init_connection_routing();
  session::set_signal_sender(send_session_signal);
  // A smart shutdown would refuse new pooled backends, and wait for those that never exit by themselves.
  pqsignal(SIGTERM, [](int /*signal_number*/) { kill(getpid(), SIGINT); });
  BackgroundWorker worker = {
      .bgw_name = "baton gateway",
      .bgw_type = "baton gateway",
      .bgw_flags = BGWORKER_SHMEM_ACCESS,
      .bgw_start_time = BgWorkerStart_PostmasterStart,
      .bgw_restart_time = BGW_NEVER_RESTART,
      .bgw_library_name = "baton",
      .bgw_function_name = "baton_run_gateway",
  };
  RegisterBackgroundWorker(&worker);
}

}  // namespace baton::compute::gateway
