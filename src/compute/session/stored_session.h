#pragma once

#include <netinet/in.h>

#include <array>
#include <optional>

#include "compute/session/entry_format.h"
#include "compute/session/session_state.h"
#include "compute/session/shared_heap.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "storage/proc.h"
#include "storage/spin.h"
#include "utils/backend_status.h"
#include "utils/session_hooks.h"
}

// This header includes PostgreSQL's, so include it after every other C++ header.

namespace baton::compute::session {

/// The inputs of PostgreSQL's choice between custom and generic plans.
struct PlanCounters {
  double generic_cost = -1;
  double total_custom_cost = 0;
  int64_t custom_plan_count = 0;
  int64_t generic_plan_count = 0;
};

using StatementDigest = std::array<uint64_t, 2>;

struct StoredStatement {
  /// Distinguishes it from the session's other statements, including deallocated ones.
  uint64_t number = 0;
  StatementDigest digest = {};
  PlanCounters counters;
  /// The prepare time, the definition, then the literal record.
  SharedString entry;
  size_t literal_record_offset = 0;
  /// 0 for an empty record.
  uint64_t literal_record_hash = 0;
};

struct StoredSequence {
  int64_t last_value = 0;
  // The cached range stays on this compute: its WAL record may be lost, and a lost reply may have used it.
  int64_t last_cached_value = 0;
  int64_t increment = 0;
  RelFileNumber file_number = InvalidRelFileNumber;
  /// The WAL up to here covers the cached range.
  XLogRecPtr range_lsn = InvalidXLogRecPtr;
};

/// What pg_stat_activity shows while no backend has the session attached.
struct IdleActivity {
  slock_t lock = {};
  TimestampTz query_start_time = 0;
  TimestampTz state_change_time = 0;
  uint64_t query_id = 0;
  char application_name[NAMEDATALEN] = {};
  char query[1024] = {};
};

/// Changes only under the registry's lock, and not after the session has been opened.
struct SessionIdentity {
  int pid = 0;
  /// The session has moved here, and no backend has opened it yet.
  bool is_reserved = false;
  Oid database = InvalidOid;
  Oid login_role = InvalidOid;
  socklen_t client_address_bytes = 0;
  TimestampTz start_time = 0;
  /// Large enough for IPv4 too.
  sockaddr_in6 client_address = {};
  uint64_t session_key = 0;
};

/// A session's state, in the shared heap. Only the backend that has it attached may use it, except for
/// `identity`, `activity` and `tls`.
struct StoredSession {
  /// Unique on this compute, and never 0.
  uint64_t id = 0;
  /// Its CacheOwnerId, which a change of backends replaces.
  uint64_t cache_owner_id = id;
  int last_backend_pid = 0;
  /// How often its last backend had discarded all plans.
  uint64_t last_discard_count = 0;
  unsigned unnamed_portal_count = 0;
  /// Of the server's defaults for the settings that the client was last told in ParameterStatus messages.
  uint64_t reported_defaults_hash = 0;
  bool had_temporary_schema = false;
  /// Its state has been too large for the proxy, whose copy is therefore incomplete.
  bool has_unreported_state = false;
  SharedString settings;
  SharedString libraries;
  std::optional<std::array<uint64_t, 2>> random_state;

  SharedMap<SharedString, StoredStatement, StringHash> statements;
  uint64_t last_statement_number = 0;
  /// The size of all their entries.
  size_t statement_bytes = 0;
  SharedString unnamed_statement;
  /// Increases whenever the client replaces or closes the unnamed statement.
  uint64_t unnamed_statement_version = 0;
  /// The records of literal_records.h. None is empty.
  SharedMap<uint64_t, SharedString> literal_records;
  size_t literal_record_bytes = 0;

  SharedMap<Oid, StoredSequence> sequences;
  Oid last_sequence = InvalidOid;
  /// The size of the entry of its LISTEN channels.
  size_t channel_bytes = 0;

  SessionIdentity identity;
  IdleActivity activity;
  /// Constant while the session is in the registry. The version is empty without TLS.
  PgBackendSSLStatus tls = {};
  /// The keys are the collations for whose version mismatch the session has had a warning.
  SharedMap<Oid, bool> checked_collations;
};

/// Null between attachments.
inline StoredSession* attached_session = nullptr;

/// Whether a component reports its changes for collect_state_changes() or for peek_state_changes().
enum class ReportMode { kCollect, kPeek };

/// Runs `body` in a transaction of its own.
template <class Body>
void run_in_transaction(Body body) {
  const MemoryContext caller_context = CurrentMemoryContext;
  // The installed settings may be those of the previous session.
  const int timeout_ms = std::exchange(TransactionTimeout, 0);
  StartTransactionCommand();
  TransactionTimeout = timeout_ms;
  // The session's default may be one that waits for a safe snapshot, or that a replica refuses.
  XactIsoLevel = XACT_READ_COMMITTED;
  body();
  CommitTransactionCommand();
  MemoryContextSwitchTo(caller_context);
}

/// Runs `body`, which must not be left half done: no cancel interrupts it, and an error ends the backend.
template <class Body>
void run_atomically(Body body) {
  const MemoryContext caller_context = CurrentMemoryContext;
  HOLD_INTERRUPTS();
  // ExitOnAnyError would do this, but it is the variable of a setting that `body` may change.
  PG_TRY();
  body();
  PG_CATCH();
  MemoryContextSwitchTo(caller_context);
  ErrorData* error = CopyErrorData();
  FlushErrorState();
  error->elevel = FATAL;
  ThrowErrorData(error);
  PG_END_TRY();
  RESUME_INTERRUPTS();
}

}  // namespace baton::compute::session
