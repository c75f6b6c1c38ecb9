// baton.tag_transaction, baton.get_outcome and baton.purge_tokens.
//
// A tagged transaction holds the token's lock until it ends, and inserts the token's row just before it
// commits. Whoever else obtains that lock therefore finds either a final row or no transaction that
// could still write one. See journal/outcome-tokens.md.

#include "compute/sql/outcomes.h"

#include "common/import_subscription.h"
#include "common/lost_data.h"
#include "compute/spec.h"

#include "compute/sql/arguments.h"
#include "compute/sql/missing_tokens.h"
#include "compute/sql/token_table.h"

extern "C" {
#include "access/xact.h"
#include "catalog/pg_database.h"
#include "commands/dbcommands.h"
#include "common/hashfn.h"
#include "storage/lock.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/memutils.h"
#include "utils/resowner.h"
#include "utils/timestamp.h"

PG_FUNCTION_INFO_V1(baton_tag_transaction);
PG_FUNCTION_INFO_V1(baton_get_outcome);
PG_FUNCTION_INFO_V1(baton_purge_tokens);
}

namespace baton::compute {
namespace {

// Classes of advisory locks. The SQL functions for advisory locks use 1 and 2.
constexpr uint16 kTokenLockClass = 0xBA70;
constexpr uint16 kPurgeLockClass = 0xBA71;

/// The state of the top-level transaction.
struct TransactionTags {
  /// Of text*, in TopTransactionContext.
  List* tokens = NIL;
  bool has_purged = false;
};

TransactionTags tags;
char* data_lost_after = nullptr;

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_PRE_PREPARE) {
    insert_tagged_tokens();
  } else if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_PREPARE || event == XACT_EVENT_ABORT) {
    tags = {};
  }
}

void begin_token_call(const char* function_name) {
  require_compute();
  PreventCommandDuringRecovery(function_name);
  PreventCommandIfParallelMode(function_name);
}

text* get_token_argument(FunctionCallInfo fcinfo) {
  text* token = DatumGetTextP(get_required_argument(fcinfo, "token"));
  const int size_bytes = VARSIZE_ANY_EXHDR(token);
  if (size_bytes == 0 || size_bytes > kMaxTokenBytes) {
    ereport(ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
            errmsg("token has %d bytes, but must have 1 to %d", size_bytes, kMaxTokenBytes));
  }
  return token;
}

/// Tokens with the same hash merely wait for each other.
LOCKTAG make_token_lock(text* token) {
  const uint64 hash =
      hash_bytes_extended(reinterpret_cast<unsigned char*>(VARDATA(token)), VARSIZE_ANY_EXHDR(token), 0);
  LOCKTAG lock;
  SET_LOCKTAG_ADVISORY(lock, MyDatabaseId, hash >> 32, hash & UINT32_MAX, kTokenLockClass);
  return lock;
}

bool is_tagged_with(text* token) {
  for (int index = 0; index < list_length(tags.tokens); ++index) {
    const void* tag = list_nth(tags.tokens, index);
    if (VARSIZE(tag) == VARSIZE(token) && memcmp(tag, token, VARSIZE(token)) == 0) return true;
  }
  return false;
}

void reject_resolved_token(text* token) {
  const Outcome outcome = find_outcome(token);
  if (outcome == Outcome::kCommitted) {
    ereport(ERROR, errcode(ERRCODE_UNIQUE_VIOLATION),
            errmsg("a transaction with token \"%s\" has already committed", text_to_cstring(token)));
  }
  if (outcome == Outcome::kAborted) {
    ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
            errmsg("token \"%s\" has been resolved as aborted", text_to_cstring(token)),
            errhint("Retry the transaction with a new token."));
  }
}

void tag_transaction(text* token) {
  const LOCKTAG lock = make_token_lock(token);
  // The current subtransaction owns this reference, so an error below releases the lock.
  const bool was_held = LockAcquire(&lock, ExclusiveLock, false, false) != LOCKACQUIRE_OK;
  if (was_held && is_tagged_with(token)) return;
  reject_resolved_token(token);

  // This second reference survives ROLLBACK TO.
  ResourceOwner previous_owner = std::exchange(CurrentResourceOwner, TopTransactionResourceOwner);
  LockAcquire(&lock, ExclusiveLock, false, false);
  CurrentResourceOwner = previous_owner;

  MemoryContext previous_context = MemoryContextSwitchTo(TopTransactionContext);
  tags.tokens = lappend(tags.tokens, DatumGetTextPCopy(PointerGetDatum(token)));
  MemoryContextSwitchTo(previous_context);
}

Outcome resolve_outcome(text* token) {
  if (is_tagged_with(token)) {
    ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
            errmsg("token \"%s\" belongs to the current transaction", text_to_cstring(token)));
  }
  // A final verdict cannot rest on a purge that may still be rolled back.
  if (tags.has_purged) {
    ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
            errmsg("cannot execute baton.get_outcome() in a transaction that has purged tokens"));
  }
  const LOCKTAG lock = make_token_lock(token);
  LockAcquire(&lock, ExclusiveLock, false, false);
  Outcome outcome = find_outcome(token);
  if (outcome == Outcome::kUnresolved) {
    if (is_purged_commit(token)) {
      ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
              errmsg("the outcome of token \"%s\" has been purged", text_to_cstring(token)),
              errdetail(
                  "A transaction with this token, or with its fingerprint, had committed before the purge."));
    }
    if (get_subscription_oid(kImportSubscription, /*missing_ok=*/true) != InvalidOid) {
      ereport(
          ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
          errmsg("the outcome of token \"%s\" is unknown until the cutover of this database's import",
                 text_to_cstring(token)),
          errhint(
              "Call baton.get_outcome() in the source, or drop the subscription %s of an abandoned import.",
              kImportSubscription));
    }
    if (const char* source_name = find_incomplete_source()) {
      ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
              errmsg("the outcome of token \"%s\" is unknown", text_to_cstring(token)),
              errdetail("This database has rows of another one without their tokens, from %s.",
                        strstr(source_name, kSubscriptionSourcePrefix) != nullptr ? source_name : "a dump"),
              errhint(kIncompleteSourceHint));
    }
    if (data_lost_after[0] != '\0') {
      ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
              errmsg("the outcome of token \"%s\" is unknown", text_to_cstring(token)),
              errdetail("This tenant was recovered, and may lack commits after %s.", data_lost_after),
              errhint("Once no client has a token from before the recovery, reset the tenant's setting %s.",
                      kDataLostAfterParameter));
    }
    insert_aborted_token(token);
    outcome = Outcome::kAborted;
  }
  LockRelease(&lock, ExclusiveLock, false);
  return outcome;
}

int64_t purge_tokens(Datum older_than) {
  if (!object_ownercheck(DatabaseRelationId, MyDatabaseId, GetUserId())) {
    aclcheck_error(ACLCHECK_NOT_OWNER, OBJECT_DATABASE, get_database_name(MyDatabaseId));
  }
  const Datum now = TimestampTzGetDatum(GetCurrentTimestamp());
  const TimestampTz cutoff_time =
      DatumGetTimestampTz(DirectFunctionCall2(timestamptz_mi_interval, now, older_than));
  LOCKTAG lock;
  SET_LOCKTAG_ADVISORY(lock, MyDatabaseId, 0, 0, kPurgeLockClass);
  LockAcquire(&lock, ExclusiveLock, false, false);
  tags.has_purged = true;
  const int64_t token_count = delete_tokens_before(cutoff_time);
  CommandCounterIncrement();
  return token_count;
}

}  // namespace

void init_outcomes() {
  RegisterXactCallback(handle_transaction_event, nullptr);
  DefineCustomStringVariable(kDataLostAfterParameter,
                             "The time after which a restored tenant may have lost commits.",
                             "While it is set, an unknown token has no outcome.", &data_lost_after, "",
                             PGC_SIGHUP, 0, nullptr, nullptr, nullptr);
}

void insert_tagged_tokens() {
  for (int index = 0; index < list_length(tags.tokens); ++index)
    insert_committed_token(static_cast<text*>(list_nth(tags.tokens, index)));
  announce_received_rows();
}

extern "C" Datum baton_tag_transaction(PG_FUNCTION_ARGS) {
  begin_token_call("baton.tag_transaction()");
  PreventCommandIfReadOnly("baton.tag_transaction()");
  tag_transaction(get_token_argument(fcinfo));
  PG_RETURN_VOID();
}

extern "C" Datum baton_get_outcome(PG_FUNCTION_ARGS) {
  begin_token_call("baton.get_outcome()");
  const Outcome outcome = resolve_outcome(get_token_argument(fcinfo));
  PG_RETURN_TEXT_P(cstring_to_text(outcome == Outcome::kCommitted ? "committed" : "aborted"));
}

extern "C" Datum baton_purge_tokens(PG_FUNCTION_ARGS) {
  begin_token_call("baton.purge_tokens()");
  PreventCommandIfReadOnly("baton.purge_tokens()");
  PG_RETURN_INT64(purge_tokens(get_required_argument(fcinfo, "older_than")));
}

}  // namespace baton::compute
