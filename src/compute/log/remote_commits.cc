#include "compute/log/remote_commits.h"

#include <utility>

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "foreign/fdwapi.h"
#include "storage/lmgr.h"
#include "storage/predicate.h"
#include "utils/rel.h"
}

namespace baton::compute {
namespace {

struct RemoteTransactions {
  Oid written_server_id = InvalidOid;
  bool has_written_several_servers = false;
  bool has_committed = false;
};

RemoteTransactions remote_transactions;

/// Returns whether such an error ends the wait for a remote commit without the remote server's answer.
bool is_interruption(int sqlstate) {
  return ERRCODE_TO_CATEGORY(sqlstate) == ERRCODE_CONNECTION_EXCEPTION ||
         ERRCODE_TO_CATEGORY(sqlstate) == ERRCODE_OPERATOR_INTERVENTION ||
         sqlstate == ERRCODE_TRANSACTION_TIMEOUT;
}

void report_unknown_outcome(void* /*argument*/) {
  const int sqlstate = geterrcode();
  if (sqlstate == ERRCODE_SUCCESSFUL_COMPLETION || ERRCODE_TO_CATEGORY(sqlstate) == ERRCODE_WARNING) return;
  const bool is_refusal_of_only_server = !remote_transactions.has_committed &&
                                         !remote_transactions.has_written_several_servers &&
                                         !is_interruption(sqlstate);
  if (is_refusal_of_only_server) return;
  errcode(ERRCODE_TRANSACTION_RESOLUTION_UNKNOWN);
  errcontext("the local commit failed with SQLSTATE %s, but a foreign server may have committed",
             unpack_sql_state(sqlstate));
}

ErrorContextCallback error_callback = {.callback = report_unknown_outcome};

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_PRE_COMMIT) {
    remote_transactions.has_committed = true;
    return;
  }
  remote_transactions = {};
  // An error has already restored the stack.
  if (error_context_stack == &error_callback) error_context_stack = error_callback.previous;
}

}  // namespace

// Callbacks run in reverse order of registration, so this one follows those of the wrappers.
void init_remote_commits() { RegisterXactCallback(handle_transaction_event, nullptr); }

void record_foreign_table_use(RelationData* table) {
  if (!CheckRelationLockedByMe(table, RowExclusiveLock, /*orstronger=*/true)) return;
  const Oid server_id = GetForeignServerIdByRelId(RelationGetRelid(table));
  const Oid previous_id = std::exchange(remote_transactions.written_server_id, server_id);
  remote_transactions.has_written_several_servers |= OidIsValid(previous_id) && previous_id != server_id;
}

void begin_remote_commits() {
  PreCommit_CheckForSerializationFailure();
  MyXactFlags |= XACT_FLAGS_IRREVERSIBLE;
  error_callback.previous = std::exchange(error_context_stack, &error_callback);
}

}  // namespace baton::compute
