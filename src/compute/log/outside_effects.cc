#include "compute/log/outside_effects.h"

#include "compute/log/builtin_calls.h"
#include "compute/log/function_properties.h"
#include "compute/log/remote_commits.h"
#include "compute/log/reply_dependency.h"
#include "compute/log/request_log.h"
#include "compute/sql/outcomes.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/commit_hook.h"
#include "access/xact.h"
#include "catalog/objectaccess.h"
#include "foreign/fdwapi.h"
#include "storage/proc.h"
#include "tcop/utility.h"
#include "utils/fmgroids.h"
#include "utils/session_hooks.h"
}

namespace baton::compute {
namespace {

/// The last transaction that has already had an outside effect, as far as this compute can tell.
LocalTransactionId immediate_effect_transaction_id = InvalidLocalTransactionId;
/// The last transaction whose commit can have one: it used a foreign-data wrapper or advanced a slot.
LocalTransactionId deferred_effect_transaction_id = InvalidLocalTransactionId;
/// The last transaction that called a function whose WAL may take effect without a commit record.
LocalTransactionId unrepeatable_transaction_id = InvalidLocalTransactionId;
/// Of the current transaction. An abort clears the local transaction id before its callbacks run.
bool has_notification = false;
needs_fmgr_hook_type previous_needs_function_hook = nullptr;
fmgr_hook_type previous_function_hook = nullptr;
object_access_hook_type previous_access_hook = nullptr;
ProcessUtility_hook_type previous_utility_hook = nullptr;

/// PostgreSQL commits a transaction without an id asynchronously.
void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_PRE_COMMIT) has_notification = false;
  if (event == XACT_EVENT_PRE_COMMIT && MyProc->vxid.lxid == unrepeatable_transaction_id &&
      !TransactionIdIsValid(GetTopTransactionIdIfAny()))
    add_reply_dependency(Lsn(XactLastRecEnd));
}

void prepare_outside_effect() {
  unrepeatable_transaction_id = MyProc->vxid.lxid;
  log_no_repeat_record();
  require_durable_observations();
}

void prepare_immediate_effect() {
  immediate_effect_transaction_id = MyProc->vxid.lxid;
  prepare_outside_effect();
}

/// Orders the steps of a commit, so that none fails with 53100 or 58030 after an outside effect.
void begin_commit() {
  if (MyProc->vxid.lxid == immediate_effect_transaction_id) MyXactFlags |= XACT_FLAGS_IRREVERSIBLE;
  insert_tagged_tokens();
  if (MyProc->vxid.lxid == deferred_effect_transaction_id) begin_remote_commits();
}

bool needs_function_hook(Oid function_id) {
  return (previous_needs_function_hook != nullptr && previous_needs_function_hook(function_id)) ||
         can_function_act_outside(function_id);
}

void handle_function_event(FmgrHookEventType event, FmgrInfo* function, Datum* argument) {
  if (event == FHET_START && can_function_act_outside(function->fn_oid)) prepare_immediate_effect();
  if (previous_function_hook != nullptr) previous_function_hook(event, function, argument);
}

/// A signal waits for no commit, but cannot be sent before its record is durable.
void prepare_signal(FunctionCallInfo call) {
  if (DatumGetInt32(call->args[0].value) == GetSessionPid(MyProc)) return;
  log_no_repeat_record();
  flush_no_repeat_record();
}

/// Lists the built-in functions whose effect an abort does not undo. test_volatile_functions.py fails for a
/// volatile function that is not classified.
void watch_builtin_effects() {
  // The WAL or a clean stop preserves these effects only together with the record that precedes them.
  watch_builtin_calls(
      {F_PG_CREATE_RESTORE_POINT, F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_BYTEA_BOOL,
       F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_TEXT_BOOL, F_PG_STAT_RESET, F_PG_STAT_RESET_REPLICATION_SLOT,
       F_PG_STAT_RESET_SHARED, F_PG_STAT_RESET_SINGLE_FUNCTION_COUNTERS,
       F_PG_STAT_RESET_SINGLE_TABLE_COUNTERS, F_PG_STAT_RESET_SLRU, F_PG_STAT_RESET_SUBSCRIPTION_STATS,
       F_SETVAL_REGCLASS_INT8, F_SETVAL_REGCLASS_INT8_BOOL},
      [](FunctionCallInfo) { log_no_repeat_record(); });
  watch_builtin_calls({F_PG_CANCEL_BACKEND, F_PG_TERMINATE_BACKEND}, prepare_signal);
  watch_builtin_calls({F_LO_EXPORT}, [](FunctionCallInfo) { prepare_immediate_effect(); });
  // A repeated request would skip the changes that the first attempt has consumed.
  watch_builtin_calls(
      {F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME, F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME_BOOL,
       F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME_BOOL_NAME, F_PG_CREATE_LOGICAL_REPLICATION_SLOT,
       F_PG_DROP_REPLICATION_SLOT, F_PG_LOGICAL_SLOT_GET_BINARY_CHANGES, F_PG_LOGICAL_SLOT_GET_CHANGES,
       F_PG_REPLICATION_ORIGIN_ADVANCE, F_PG_REPLICATION_ORIGIN_DROP, F_PG_REPLICATION_SLOT_ADVANCE},
      [](FunctionCallInfo) { prepare_outside_effect(); });
  watch_builtin_calls({F_PG_REPLICATION_SLOT_ADVANCE},
                      [](FunctionCallInfo) { deferred_effect_transaction_id = MyProc->vxid.lxid; });
}

void handle_object_access(ObjectAccessType access, Oid class_id, Oid object_id, int subobject_id,
                          void* argument) {
  if (previous_access_hook != nullptr)
    previous_access_hook(access, class_id, object_id, subobject_id, argument);
  if (access == OAT_FUNCTION_EXECUTE && object_id == F_PG_NOTIFY) has_notification = true;
}

bool can_act_outside(const Node* statement) {
  if (IsA(statement, CopyStmt)) return reinterpret_cast<const CopyStmt*>(statement)->filename != nullptr;
  return IsA(statement, CreateSubscriptionStmt) || IsA(statement, AlterSubscriptionStmt) ||
         IsA(statement, DropSubscriptionStmt);
}

void handle_wrapper_use(Relation table) {
  if (table != nullptr) record_foreign_table_use(table);
  deferred_effect_transaction_id = MyProc->vxid.lxid;
  prepare_outside_effect();
}

void handle_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                    ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                    DestReceiver* destination, QueryCompletion* completion) {
  const Node* node = statement->utilityStmt;
  if (can_act_outside(node)) prepare_immediate_effect();
  if (IsA(node, NotifyStmt)) has_notification = true;
  // The records of two-phase transactions have no room for a trailer. This one precedes them in the WAL.
  if (IsA(node, TransactionStmt) && reinterpret_cast<const TransactionStmt*>(node)->gid != nullptr)
    log_no_repeat_record();
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
}

}  // namespace

void init_outside_effects() {
  previous_needs_function_hook = std::exchange(needs_fmgr_hook, needs_function_hook);
  previous_function_hook = std::exchange(fmgr_hook, handle_function_event);
  previous_utility_hook = std::exchange(ProcessUtility_hook, handle_utility);
  previous_access_hook = std::exchange(object_access_hook, handle_object_access);
  fdw_use_hook = handle_wrapper_use;
  before_commit_callbacks_hook = begin_commit;
  watch_builtin_effects();
  init_remote_commits();
  RegisterXactCallback(handle_transaction_event, nullptr);
}

bool has_write_without_xid() { return has_written_foreign_table() || has_notification; }

void continue_outside_effects() {
  // A transaction keeps its local id in a failed subtransaction, from which it can still commit.
  if (LocalTransactionIdIsValid(deferred_effect_transaction_id) &&
      MyProc->vxid.lxid == deferred_effect_transaction_id)
    prepare_outside_effect();
}

}  // namespace baton::compute
