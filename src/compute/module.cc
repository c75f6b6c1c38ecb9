#include "compute/agent_login.h"
#include "compute/buffer_expiry.h"
#include "compute/client_admission.h"
#include "compute/control/clean_stop.h"
#include "compute/control/control_session.h"
#include "compute/environment/requirement_recorder.h"
#include "compute/environment/requirements_file.h"
#include "compute/full_disk.h"
#include "compute/gateway/gateway_worker.h"
#include "compute/huge_pages.h"
#include "compute/log/backpressure.h"
#include "compute/log/bulk_window.h"
#include "compute/log/id_durability.h"
#include "compute/log/irreversible_changes.h"
#include "compute/log/outside_effects.h"
#include "compute/log/prepared_state_limit.h"
#include "compute/log/proposer_worker.h"
#include "compute/log/quorum_flush.h"
#include "compute/log/replica_feedback.h"
#include "compute/log/reply_dependency.h"
#include "compute/log/request_log.h"
#include "compute/logical/logical_replication.h"
#include "compute/logical/undelivered_changes.h"
#include "compute/memory_limit_error.h"
#include "compute/replica/replay_progress.h"
#include "compute/replica/wal_receiver.h"
#include "compute/sandbox.h"
#include "compute/session/backend_size.h"
#include "compute/session/collation_versions.h"
#include "compute/session/session_state.h"
#include "compute/spec.h"
#include "compute/sql/allowed_extensions.h"
#include "compute/sql/commit_visibility.h"
#include "compute/sql/cron_progress.h"
#include "compute/sql/extension_dumps.h"
#include "compute/sql/extension_privileges.h"
#include "compute/sql/import_limit.h"
#include "compute/sql/lost_transaction.h"
#include "compute/sql/missing_tokens.h"
#include "compute/sql/outcomes.h"
#include "compute/sql/positions.h"
#include "compute/sql/token_dumps.h"
#include "compute/sql/unsupported.h"
#include "compute/start_gate.h"
#include "compute/statistics.h"
#include "compute/storage/storage.h"
#include "compute/storage/storage_quota.h"

#include "compute/postgres_api.h"

extern "C" {
#include "replication/logicallauncher.h"
}

namespace baton::compute {
namespace {

/// PostgreSQL only logs a worker that finds no slot. The logical replication launcher registers before the
/// gateway and the proposer.
void check_worker_limit() {
  const int required_count = max_logical_replication_workers > 0 ? 3 : 2;
  if (max_worker_processes < required_count) {
    ereport(FATAL, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
            errmsg("max_worker_processes=%d, but a compute requires at least %d", max_worker_processes,
                   required_count));
  }
}

void init_compute() {
  load_spec();
  check_worker_limit();
  gateway::init_gateway();
  enter_sandbox();
  init_agent_login();
  init_start_gate();
  // One term has one set of processes: after a crash there is no local WAL to recover from.
  SetConfigOption("restart_after_crash", "off", PGC_POSTMASTER, PGC_S_OVERRIDE);
  init_client_admission();
  init_extension_dumps();
  init_unsupported_checks();
  init_allowed_extensions();
  init_extension_privileges();
  init_lost_transactions();
  init_memory_limit_error();
  init_outcomes();
  init_positions();
  init_token_dumps();
  init_missing_tokens();
  init_import_limit();
  init_cron_progress();
  init_full_disk_handling();
  init_storage();
  init_storage_quota();
  init_statistics();
  define_replay_settings();
  init_control_sessions();
  session::init_backend_size();
  session::init_collation_versions();
  session::init_session_state();
  init_outside_effects();
  if (get_spec().is_replica()) {
    init_replay_progress();
    init_wal_receiver();
    init_requirement_replay();
    init_buffer_expiry();
    return;
  }
  init_quorum_flush();
  init_backpressure();
  init_irreversible_changes();
  init_bulk_window();
  init_id_durability();
  init_prepared_state_limit();
  init_replica_feedback();
  init_reply_dependency();
  init_request_log();
  init_commit_visibility();
  init_clean_stop();
  init_logical_replication();
  init_undelivered_changes();
  register_proposer_worker();
  init_requirement_recorder();
  init_buffer_expiry();
  // Only a primary defines every parameter. The controller relies on this to refuse a misspelled name.
  MarkGUCPrefixReserved("baton");
}

}  // namespace
}  // namespace baton::compute

extern "C" {

PG_MODULE_MAGIC;

// CREATE EXTENSION also loads this library into servers that are no computes, which stay unmodified.
void _PG_init() {  // NOLINT(bugprone-reserved-identifier): PostgreSQL prescribes the name.
  if (process_shared_preload_libraries_in_progress) {
    baton::compute::init_compute();
    // It comes last, because its worker is the one to omit when max_worker_processes is exhausted.
    baton::compute::init_huge_pages();
  }
}

}  // extern "C"
