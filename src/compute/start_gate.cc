#include "compute/start_gate.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <cstdio>

#include "compute/huge_pages.h"
#include "compute/spec.h"
#include "compute/warm_cache/warm_cache.h"

#include "compute/postgres_api.h"

extern "C" {
#include "catalog/pg_control.h"
#include "common/controldata_utils.h"
}

namespace baton::compute {
namespace {

shmem_startup_hook_type previous_startup_hook = nullptr;
int agent_descriptor = -1;

/// Preallocation runs at up to 400 MB/s, and uses at most a fifth of a core.
constexpr Duration kMinPreallocationPause = 5ms;
constexpr int kPreallocationPauseFactor = 4;

bool is_agent_silent(Duration timeout) {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  return poll(&input, 1, static_cast<int>(to_milliseconds(timeout))) == 0;
}

void wait_for_agent(WarmCache& cache) {
  char byte = 0;
  if (write(STDIN_FILENO, &byte, 1) != 1) proc_exit(1);
  if (get_spec().preallocates_buffers()) {
    TimePoint step_time = Clock::now();
    preallocate_huge_pages([&](size_t allocated_buffer_count) {
      const TimePoint now = Clock::now();
      const TimePoint end_time =
          now + std::max(kMinPreallocationPause, kPreallocationPauseFactor * (now - step_time));
      // Pages that are loaded before their memory is allocated have to be copied into huge pages later.
      Duration pause =
          cache.get_required_buffer_count() > allocated_buffer_count ? Duration() : end_time - now;
      while (pause > 0ms && is_agent_silent(std::min(cache.advance(), pause + 1ms)))
        pause = end_time - Clock::now();
      step_time = Clock::now();
      return is_agent_silent(0ms);
    });
  }
  while (is_agent_silent(cache.advance())) {
  }
  // The end of the stream means that the agent has exited.
  if (TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1)) != 1) proc_exit(1);
  agent_descriptor = fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0);
  if (agent_descriptor < 0 || std::freopen(DEVNULL, "r", stdin) == nullptr)
    ereport(FATAL, errmsg("cannot move the agent's socket from standard input: %m"));
}

/// So far the postmaster has derived only the WAL segment size and data_checksums from pg_control.
void reload_control_file() {
  bool is_valid = false;
  const ControlFileData* control = get_controlfile(DataDir, &is_valid);
  bool is_found = false;
  auto* shared_control =
      static_cast<ControlFileData*>(ShmemInitStruct("Control File", sizeof(ControlFileData), &is_found));
  if (!is_valid || !is_found || control->pg_control_version != shared_control->pg_control_version ||
      control->catalog_version_no != shared_control->catalog_version_no ||
      control->xlog_seg_size != shared_control->xlog_seg_size ||
      control->data_checksum_version != shared_control->data_checksum_version) {
    ereport(FATAL, errmsg("the start-up archive's pg_control is damaged or incompatible with this server"));
  }
  *shared_control = *control;
}

void pass_start_gate() {
  auto cache = std::make_unique<WarmCache>();
  wait_for_agent(*cache);
  reload_spec();
  if (get_spec().is_placeholder()) ereport(FATAL, errmsg("the agent did not replace baton.spec"));
  std::exchange(cache, nullptr)->finish(Lsn(get_spec().start_lsn()));
  reload_control_file();
  if (previous_startup_hook != nullptr) previous_startup_hook();
}

}  // namespace

int get_agent_descriptor() { return agent_descriptor; }

void init_start_gate() {
  if (get_spec().is_placeholder()) previous_startup_hook = std::exchange(shmem_startup_hook, pass_start_gate);
}

}  // namespace baton::compute
