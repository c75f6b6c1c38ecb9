#include "compute/log/outside_effects.h"

#include "compute/log/function_properties.h"
#include "compute/log/remote_commits.h"
#include "compute/log/reply_dependency.h"
#include "compute/log/request_log.h"
#include "compute/sql/outcomes.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/commit_hook.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/objectaccess.h"
#include "foreign/fdwapi.h"
#include "storage/proc.h"
#include "tcop/utility.h"
#include "utils/fmgroids.h"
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

/// These changes take effect without a commit. A repeated request would skip the changes that the first
/// attempt has consumed.
bool changes_replication_state(Oid function_id) {
  switch (function_id) {
    case F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME:
    case F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME_BOOL:
    case F_PG_COPY_LOGICAL_REPLICATION_SLOT_NAME_NAME_BOOL_NAME:
    case F_PG_CREATE_LOGICAL_REPLICATION_SLOT:
    case F_PG_DROP_REPLICATION_SLOT:
    case F_PG_LOGICAL_SLOT_GET_BINARY_CHANGES:
    case F_PG_LOGICAL_SLOT_GET_CHANGES:
    case F_PG_REPLICATION_ORIGIN_ADVANCE:
    case F_PG_REPLICATION_SLOT_ADVANCE:
      return XLogLogicalInfoActive();
    default:
      return false;
  }
}

/// Built-in functions bypass the function hook. A logical message stays in the WAL if its transaction aborts.
void handle_object_access(ObjectAccessType access, Oid class_id, Oid object_id, int subobject_id,
                          void* argument) {
  if (previous_access_hook != nullptr)
    previous_access_hook(access, class_id, object_id, subobject_id, argument);
  if (access == OAT_FUNCTION_EXECUTE && object_id == F_PG_NOTIFY) has_notification = true;
  if (access == OAT_FUNCTION_EXECUTE && object_id == F_PG_REPLICATION_SLOT_ADVANCE)
    deferred_effect_transaction_id = MyProc->vxid.lxid;
  if (access == OAT_FUNCTION_EXECUTE && changes_replication_state(object_id)) prepare_outside_effect();
  if (access == OAT_FUNCTION_EXECUTE && (object_id == F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_TEXT_BOOL ||
                                         object_id == F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_BYTEA_BOOL)) {
    log_no_repeat_record();
  }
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
