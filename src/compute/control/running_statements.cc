#include "compute/control/running_statements.h"

#include <algorithm>
#include <cstring>

#include "compute/postgres_api.h"

extern "C" {
#include "storage/proc.h"
#include "storage/shmem.h"
#include "utils/backend_status.h"
#include "utils/session_hooks.h"
}

namespace baton::compute {
namespace {

constexpr int kMaxTextBytes = 1024;

/// PostgreSQL's own accessor would also copy every idle session, and wait for those that are moving here.
const PgBackendStatus* find_backend_statuses() {
  bool is_found = false;
  return static_cast<PgBackendStatus*>(ShmemInitStruct(
      "Backend Status Array", sizeof(PgBackendStatus) * (MaxBackends + NUM_AUXILIARY_PROCS), &is_found));
}

}  // namespace

void list_running_statements(proto::ControlStatus& status) {
  static const PgBackendStatus* backends = find_backend_statuses();
  const size_t max_text_bytes = std::min(kMaxTextBytes, pgstat_track_activity_query_size - 1);
  for (int index = 0; index < MaxBackends; ++index) {
    const volatile PgBackendStatus* backend = &backends[index];
    int initial_change_count = 0;
    pgstat_begin_read_activity(backend, initial_change_count);
    if (backend->st_procpid == 0 || backend->st_state != STATE_RUNNING) continue;
    PGPROC* process = GetPGProcByNumber(index);
    PGPROC* leader = process->lockGroupLeader;
    if (!IsPooledProc(leader != nullptr ? leader : process)) continue;
    const char* activity = backend->st_activity_raw;
    std::string text(activity, strnlen(activity, max_text_bytes));
    const char* wait_type = pgstat_get_wait_event_type(process->wait_event_info);
    int final_change_count = 0;
    pgstat_end_read_activity(backend, final_change_count);
    if (!pgstat_read_activity_complete(initial_change_count, final_change_count)) continue;
    proto::RunningStatement& statement = *status.add_running_statements();
    statement.set_is_complete(text.size() < max_text_bytes);
    statement.set_text(std::move(text));
    if (wait_type != nullptr) statement.set_wait_type(wait_type);
  }
}

}  // namespace baton::compute
