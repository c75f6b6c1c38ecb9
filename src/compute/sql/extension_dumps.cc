#include "compute/sql/extension_dumps.h"

#include <absl/functional/function_ref.h>

#include <utility>

#include "compute/sql/extension_privileges.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/table.h"
#include "access/tableam.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_extension_d.h"
#include "commands/comment.h"
#include "commands/copy.h"
#include "commands/extension.h"
#include "executor/executor.h"
#include "parser/parse_relation.h"
#include "rewrite/rowsecurity.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/lsyscache.h"
#include "utils/rls.h"
#include "utils/snapmgr.h"
}

namespace baton::compute {
namespace {

ProcessUtility_hook_type previous_utility_hook = nullptr;

/// A dump repeats the grants of init_extension_privileges, whose grantee then runs them.
bool is_grant_to_current_user(const GrantStmt& grant) {
  if (!grant.is_grant || !grant.grant_option || grant.targtype != ACL_TARGET_OBJECT ||
      list_length(grant.grantees) != 1 || list_length(grant.objects) != 1)
    return false;
  const RoleSpec* grantee = linitial_node(RoleSpec, grant.grantees);
  return grantee->roletype == ROLESPEC_CSTRING &&
         get_role_oid(grantee->rolename, /*missing_ok=*/true) == GetUserId();
}

bool is_on_bundled_object(const GrantStmt& grant) {
  Node* name = static_cast<Node*>(linitial(grant.objects));
  ObjectAddress object;
  if (IsA(name, RangeVar)) {
    ObjectAddressSet(object, RelationRelationId, RangeVarGetRelid(castNode(RangeVar, name), NoLock, false));
  } else if (grant.objtype == OBJECT_SCHEMA || grant.objtype == OBJECT_FUNCTION) {
    Relation relation = nullptr;
    object = get_object_address(grant.objtype, name, &relation, AccessShareLock, /*missing_ok=*/false);
  } else {
    return false;
  }
  return grants_privileges_to_creator(getExtensionOfObject(object.classId, object.objectId));
}

/// PostgreSQL raises this error only if the role already has the grant options.
void ignore_circular_grant(absl::FunctionRef<void()> run_statement) {
  const MemoryContext caller_context = CurrentMemoryContext;
  const ResourceOwner caller_owner = CurrentResourceOwner;
  ErrorData* volatile error = nullptr;
  BeginInternalSubTransaction(nullptr);
  MemoryContextSwitchTo(caller_context);
  PG_TRY();
  {
    run_statement();
    ReleaseCurrentSubTransaction();
  }
  PG_CATCH();
  {
    MemoryContextSwitchTo(caller_context);
    error = CopyErrorData();
    FlushErrorState();
    RollbackAndReleaseCurrentSubTransaction();
  }
  PG_END_TRY();
  MemoryContextSwitchTo(caller_context);
  CurrentResourceOwner = caller_owner;
  if (error != nullptr &&
      (error->message_id == nullptr ||
       strcmp(error->message_id, "grant options cannot be granted back to your own grantor") != 0))
    ReThrowError(error);
}

/// The superuser owns pg_cron, whoever has created it.
bool repeats_cron_comment(const CommentStmt& comment) {
  if (comment.objtype != OBJECT_EXTENSION || comment.comment == nullptr ||
      strcmp(strVal(comment.object), "pg_cron") != 0)
    return false;
  const char* current_comment = GetComment(get_extension_oid("pg_cron", false), ExtensionRelationId, 0);
  return current_comment != nullptr && strcmp(current_comment, comment.comment) == 0;
}

/// A superuser may have added policies, which has_row_of_other_role does not evaluate.
bool has_only_user_policy(Relation table) {
  const List* policies = table->rd_rsdesc->policies;
  return list_length(policies) == 1 &&
         strcmp(static_cast<const RowSecurityPolicy*>(linitial(policies))->policy_name,
                psprintf("cron_%s_policy", RelationGetRelationName(table))) == 0;
}

/// Opens the table of `copy` if it belongs to pg_cron, and PostgreSQL would refuse it for row-level security.
/// Otherwise returns null.
Relation open_cron_table(const CopyStmt& copy) {
  if (row_security || copy.relation == nullptr || copy.relation->schemaname == nullptr ||
      strcmp(copy.relation->schemaname, "cron") != 0 || copy.filename != nullptr ||
      copy.whereClause != nullptr)
    return nullptr;
  if (copy.is_from) PreventCommandIfReadOnly("COPY FROM");
  Relation table = table_openrv(copy.relation, copy.is_from ? RowExclusiveLock : AccessShareLock);
  const Oid extension_id = getExtensionOfObject(RelationRelationId, table->rd_id);
  if (extension_id != InvalidOid && extension_id == get_extension_oid("pg_cron", /*missing_ok=*/true) &&
      check_enable_rls(table->rd_id, InvalidOid, /*noError=*/true) == RLS_ENABLED &&
      pg_class_aclcheck(table->rd_id, GetUserId(), copy.is_from ? ACL_INSERT : ACL_SELECT) == ACLCHECK_OK &&
      has_only_user_policy(table))
    return table;
  table_close(table, NoLock);
  return nullptr;
}

/// Returns whether a row of `table` violates pg_cron's policy, username = current_user.
bool has_row_of_other_role(Relation table, Snapshot snapshot, bool checks_only_new_rows) {
  const char* user_name = GetUserNameFromId(GetUserId(), /*noerr=*/false);
  const AttrNumber column_number = get_attnum(table->rd_id, "username");
  TupleTableSlot* row = table_slot_create(table, nullptr);
  TableScanDesc scan = table_beginscan(table, snapshot, 0, nullptr);
  bool is_found = false;
  while (!is_found && table_scan_getnextslot(scan, ForwardScanDirection, row)) {
    if (checks_only_new_rows && !slot_is_current_xact_tuple(row)) continue;
    bool is_null = false;
    const Datum value = slot_getattr(row, column_number, &is_null);
    char* row_user_name = is_null ? pstrdup("") : TextDatumGetCString(value);
    is_found = strcmp(row_user_name, user_name) != 0;
    pfree(row_user_name);
  }
  table_endscan(scan);
  ExecDropSingleTupleTableSlot(row);
  return is_found;
}

/// PostgreSQL has no COPY FROM under row-level security, so this checks the policy afterwards.
uint64_t copy_own_rows(const CopyStmt& copy, Relation table) {
  ParseState* state = make_parsestate(nullptr);
  addRangeTableEntryForRelation(state, table, RowExclusiveLock, nullptr, false, false);
  CopyFromState reader =
      BeginCopyFrom(state, table, nullptr, nullptr, false, nullptr, copy.attlist, copy.options);
  const uint64_t row_count = CopyFrom(reader);
  EndCopyFrom(reader);
  free_parsestate(state);
  CommandCounterIncrement();
  if (has_row_of_other_role(table, SnapshotSelf, /*checks_only_new_rows=*/true)) {
    ereport(
        ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
        errmsg("new row violates row-level security policy for table \"%s\"", RelationGetRelationName(table)),
        errhint("Only a superuser can restore the jobs of another role."));
  }
  return row_count;
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  const auto run_statement = [&] {
    (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
        statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
  };
  Node* node = statement->utilityStmt;
  if (IsInParallelMode() || (XactReadOnly && !IsA(node, CopyStmt))) return run_statement();
  if (IsA(node, GrantStmt) && !superuser() && is_grant_to_current_user(*castNode(GrantStmt, node)) &&
      is_on_bundled_object(*castNode(GrantStmt, node)))
    return ignore_circular_grant(run_statement);
  if (IsA(node, CommentStmt) && !superuser() && repeats_cron_comment(*castNode(CommentStmt, node))) return;
  Relation table = IsA(node, CopyStmt) ? open_cron_table(*castNode(CopyStmt, node)) : nullptr;
  if (table == nullptr) return run_statement();
  if (castNode(CopyStmt, node)->is_from) {
    const uint64_t row_count = copy_own_rows(*castNode(CopyStmt, node), table);
    if (completion != nullptr) SetQueryCompletion(completion, CMDTAG_COPY, row_count);
  } else {
    // row_security=off asks for an error instead of an incomplete result. An abort restores the setting.
    const int nest_level = NewGUCNestLevel();
    if (!has_row_of_other_role(table, GetActiveSnapshot(), /*checks_only_new_rows=*/false))
      set_config_option("row_security", "on", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0, false);
    run_statement();
    AtEOXact_GUC(/*isCommit=*/true, nest_level);
  }
  table_close(table, NoLock);
}

}  // namespace

void init_extension_dumps() { previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility); }

}  // namespace baton::compute
