#include "compute/session/backend_resources.h"

#include <atomic>

#include "compute/shared_memory.h"
#include "compute/storage/remote_calls.h"

// These include PostgreSQL's headers.
#include "compute/session/literal_records.h"
#include "compute/session/stored_session.h"

extern "C" {
#include "replication/origin.h"
#include "replication/slot.h"
#include "storage/proc.h"
}

namespace baton::compute::session {
namespace {

constexpr Duration kSchemaCheckTimeout = 200ms;
/// Drivers read the search path without needing its names, so empty schemas pin at most this share of
/// backends.
constexpr int kBackendsPerEmptySchema = 4;

/// The number of backends that may keep an empty temporary schema.
std::atomic<int>* empty_schema_count = nullptr;
bool may_keep_empty_schema = false;
bool has_temporary_objects = false;
/// Whether release_empty_temporary_schema() has kept the schema.
bool is_temporary_schema_kept = false;
/// Only a transaction with an id can have created or dropped a temporary object.
bool may_temporary_schema_be_empty = false;
bool has_advisory_locks = false;

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if ((event != XACT_EVENT_COMMIT && event != XACT_EVENT_PREPARE) || !OidIsValid(MyProc->tempNamespaceId))
    return;
  if (is_temporary_schema_kept && !TransactionIdIsValid(GetTopTransactionIdIfAny())) return;
  has_temporary_objects = may_temporary_schema_be_empty = true;
}

/// Returns false after an error, which must not reach the client: its transaction has committed.
bool try_check_schema_empty(Oid schema, bool* is_empty) {
  const MemoryContext caller_context = CurrentMemoryContext;
  const uint32 holdoff_count = InterruptHoldoffCount;
  // With exit_on_error, an error would be fatal instead of being caught.
  const bool exits_on_error = std::exchange(ExitOnAnyError, false);
  volatile bool has_failed = false;
  set_optional_read_timeout(kSchemaCheckTimeout);
  PG_TRY();
  {
    HOLD_INTERRUPTS();
    run_in_transaction([&] { *is_empty = IsNamespaceEmpty(schema); });
  }
  PG_CATCH();
  {
    // The error has reset InterruptHoldoffCount.
    HOLD_INTERRUPTS();
    MemoryContextSwitchTo(caller_context);
    FlushErrorState();
    AbortCurrentTransaction();
    MemoryContextSwitchTo(caller_context);
    has_failed = true;
  }
  PG_END_TRY();
  set_optional_read_timeout(std::nullopt);
  InterruptHoldoffCount = holdoff_count;
  ExitOnAnyError = exits_on_error;
  return !has_failed;
}

/// The permission lasts until the backend exits, which it does with its pinned session.
bool try_keep_empty_schema() {
  if (may_keep_empty_schema) return true;
  if (++*empty_schema_count > MaxConnections / kBackendsPerEmptySchema) {
    --*empty_schema_count;
    return false;
  }
  on_shmem_exit([](int /*code*/, Datum /*argument*/) { --*empty_schema_count; }, 0);
  return may_keep_empty_schema = true;
}

bool check_advisory_locks() {
  // A transaction can hold very many locks, so an unlock inside one is noticed only at its end.
  if (has_advisory_locks ? !IsTransactionOrTransactionBlock() : SessionLockRequested) {
    SessionLockRequested = false;
    has_advisory_locks = HasSessionAdvisoryLocks();
  }
  return has_advisory_locks;
}

/// Between statements, a backend owns only its temporary slots.
bool has_temporary_slot() {
  for (int index = 0; index < max_replication_slots; ++index) {
    if (ReplicationSlotCtl->replication_slots[index].active_pid == MyProcPid) return true;
  }
  return false;
}

}  // namespace

void init_backend_resources() { register_shared_state("baton empty schemas", &empty_schema_count); }

void install_resource_hooks() { RegisterXactCallback(handle_transaction_event, nullptr); }

void release_empty_temporary_schema() {
  if (std::exchange(may_temporary_schema_be_empty, false)) {
    bool is_empty = false;
    // After a failure the session stays pinned, and its next request repeats the check.
    may_temporary_schema_be_empty = !try_check_schema_empty(MyProc->tempNamespaceId, &is_empty);
    // The schema's name contains the backend's number.
    if (is_empty && !(TempNamespaceObserved && try_keep_empty_schema())) ForgetTempNamespace();
    has_temporary_objects = !is_empty;
    is_temporary_schema_kept = OidIsValid(MyProc->tempNamespaceId);
    record_temporary_schema();
  }
  // The next session may set another temp_buffers.
  if (!is_temporary_schema_kept) FreeLocalBuffers();
}

bool has_kept_temporary_schema() { return is_temporary_schema_kept; }

bool has_backend_resources() {
  return has_temporary_objects || check_advisory_locks() || HasHeldPortals() || has_temporary_slot() ||
         replorigin_session_origin != InvalidRepOriginId;
}

void list_backend_resources(absl::FunctionRef<void(const char*)> visit_name) {
  if (has_temporary_objects || is_temporary_schema_kept)
    visit_name(has_temporary_objects ? "temporary object" : "empty temporary schema");
  if (check_advisory_locks()) visit_name("advisory lock");
  if (HasHeldPortals()) visit_name("cursor WITH HOLD");
  if (has_temporary_slot()) visit_name("temporary replication slot");
  if (replorigin_session_origin != InvalidRepOriginId) visit_name("replication origin");
}

bool has_backend_resources_after_commit() {
  return OidIsValid(MyProc->tempNamespaceId) || has_backend_resources();
}

}  // namespace baton::compute::session
