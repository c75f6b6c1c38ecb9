#include "compute/start_gate.h"

#include <poll.h>
#include <unistd.h>

#include <cstdio>

#include "compute/huge_pages.h"
#include "compute/spec.h"

#include "compute/postgres_api.h"

extern "C" {
#include "catalog/pg_control.h"
#include "common/controldata_utils.h"
}

namespace baton::compute {
namespace {

shmem_startup_hook_type previous_startup_hook = nullptr;

/// Limits preallocation to 400 MB/s.
constexpr int kPreallocationPauseMs = 5;

bool is_agent_silent() {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  return poll(&input, 1, kPreallocationPauseMs) == 0;
}

void wait_for_agent() {
  char byte = 0;
  if (write(STDIN_FILENO, &byte, 1) != 1) proc_exit(1);
  if (get_spec().preallocates_buffers()) preallocate_huge_pages(is_agent_silent);
  // The end of the stream means that the agent has exited.
  if (TEMP_FAILURE_RETRY(read(STDIN_FILENO, &byte, 1)) != 1) proc_exit(1);
  if (std::freopen(DEVNULL, "r", stdin) == nullptr) ereport(FATAL, errmsg("cannot close standard input: %m"));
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
  wait_for_agent();
  if (!reload_spec() || get_spec().is_placeholder())
    ereport(FATAL, errmsg("the agent did not replace baton.spec"));
  reload_control_file();
  if (previous_startup_hook != nullptr) previous_startup_hook();
}

}  // namespace

void init_start_gate() {
  if (get_spec().is_placeholder()) previous_startup_hook = std::exchange(shmem_startup_hook, pass_start_gate);
}

}  // namespace baton::compute
