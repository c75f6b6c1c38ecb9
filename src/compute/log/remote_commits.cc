#include "compute/log/remote_commits.h"

#include <utility>

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "executor/executor.h"
#include "foreign/fdwapi.h"
#include "parser/parse_relation.h"
#include "storage/lmgr.h"
#include "storage/predicate.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
}

namespace baton::compute {
namespace {

/// A wrapper has one remote transaction for each server and local role.
struct RemoteTransactions {
  Oid written_server_id = InvalidOid;
  Oid writing_role_id = InvalidOid;
  bool has_several_writers = false;
  bool has_committed = false;
};

RemoteTransactions remote_transactions;
ExecutorCheckPerms_hook_type previous_permissions_hook = nullptr;
object_access_hook_type previous_access_hook = nullptr;

void record_writer(Oid& recorded_id, Oid id) {
  remote_transactions.has_several_writers |= OidIsValid(recorded_id) && recorded_id != id;
  recorded_id = id;
}

/// A view's owner selects the user mapping, and the children of any table can be foreign.
bool record_writing_roles(List* range_table, List* permissions, bool raises_error) {
  for (int index = 0; index < list_length(range_table); ++index) {
    auto* entry = static_cast<RangeTblEntry*>(list_nth(range_table, index));
    const bool may_be_foreign = entry->relkind == RELKIND_FOREIGN_TABLE ||
                                entry->relkind == RELKIND_PARTITIONED_TABLE ||
                                (entry->relkind == RELKIND_RELATION && entry->inh);
    if (!may_be_foreign || entry->perminfoindex == 0) continue;
    const RTEPermissionInfo* permission = getRTEPermissionInfo(permissions, entry);
    if ((permission->requiredPerms & ~ACL_SELECT) == 0) continue;
    record_writer(remote_transactions.writing_role_id,
                  OidIsValid(permission->checkAsUser) ? permission->checkAsUser : GetUserId());
  }
  return previous_permissions_hook == nullptr ||
         previous_permissions_hook(range_table, permissions, raises_error);
}

void record_truncation(ObjectAccessType access, Oid class_id, Oid object_id, int sub_id, void* argument) {
  if (previous_access_hook != nullptr) previous_access_hook(access, class_id, object_id, sub_id, argument);
  if (access != OAT_TRUNCATE || get_rel_relkind(object_id) != RELKIND_FOREIGN_TABLE) return;
  record_writer(remote_transactions.written_server_id, GetForeignServerIdByRelId(object_id));
  record_writer(remote_transactions.writing_role_id, GetUserId());
}

/// Returns whether such an error ends the wait for a remote commit without the remote server's answer.
bool is_interruption(int sqlstate) {
  return ERRCODE_TO_CATEGORY(sqlstate) == ERRCODE_CONNECTION_EXCEPTION ||
         ERRCODE_TO_CATEGORY(sqlstate) == ERRCODE_OPERATOR_INTERVENTION ||
         sqlstate == ERRCODE_TRANSACTION_TIMEOUT;
}

void report_unknown_outcome(void* /*argument*/) {
  const int sqlstate = geterrcode();
  if (sqlstate == ERRCODE_SUCCESSFUL_COMPLETION || ERRCODE_TO_CATEGORY(sqlstate) == ERRCODE_WARNING) return;
  const bool is_refusal_of_only_writer = !remote_transactions.has_committed &&
                                         !remote_transactions.has_several_writers &&
                                         !is_interruption(sqlstate);
  if (is_refusal_of_only_writer) return;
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

void init_remote_commits() {
  // Callbacks run in reverse order of registration, so this one follows those of the wrappers.
  RegisterXactCallback(handle_transaction_event, nullptr);
  previous_permissions_hook = std::exchange(ExecutorCheckPerms_hook, record_writing_roles);
  previous_access_hook = std::exchange(object_access_hook, record_truncation);
}

bool has_written_foreign_table() { return OidIsValid(remote_transactions.written_server_id); }

void record_foreign_table_use(RelationData* table) {
  if (!CheckRelationLockedByMe(table, RowExclusiveLock, /*orstronger=*/true)) return;
  record_writer(remote_transactions.written_server_id, GetForeignServerIdByRelId(RelationGetRelid(table)));
}

void begin_remote_commits() {
  PreCommit_CheckForSerializationFailure();
  MyXactFlags |= XACT_FLAGS_IRREVERSIBLE;
  error_callback.previous = std::exchange(error_context_stack, &error_callback);
}

}  // namespace baton::compute
