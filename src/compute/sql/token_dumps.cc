#include "compute/sql/token_dumps.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "compute/sql/token_table.h"

extern "C" {
#include "access/table.h"
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/namespace.h"
#include "catalog/pg_database.h"
#include "catalog/pg_extension_d.h"
#include "catalog/pg_proc.h"
#include "commands/copy.h"
#include "commands/dbcommands.h"
#include "commands/extension.h"
#include "executor/spi.h"
#include "mb/pg_wchar.h"
#include "nodes/makefuncs.h"
#include "storage/lmgr.h"
#include "tcop/utility.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/snapmgr.h"
#include "utils/timestamp.h"
}

namespace baton::compute {
namespace {

constexpr std::string_view kRestoreParameter = "outcome_tokens.restore";
constexpr std::string_view kCompleteParameter = "outcome_tokens.complete";
constexpr size_t kColumnCount = 3;

ProcessUtility_hook_type previous_utility_hook = nullptr;
/// The input of the running restore_tokens.
std::string_view unread_rows;

bool is_token_export_by_owner(const Node* node) {
  if (!IsA(node, CopyStmt)) return false;
  const auto* statement = reinterpret_cast<const CopyStmt*>(node);
  if (statement->is_from || statement->filename != nullptr || statement->relation == nullptr ||
      statement->relation->relname != std::string_view("tokens") || statement->options != NIL ||
      statement->attlist != NIL)
    return false;
  const Oid table_id = RangeVarGetRelid(statement->relation, NoLock, /*missing_ok=*/true);
  const Oid extension_id = getExtensionOfObject(RelationRelationId, table_id);
  return OidIsValid(extension_id) && extension_id == get_extension_oid("baton", /*missing_ok=*/true) &&
         object_ownercheck(DatabaseRelationId, MyDatabaseId, GetUserId());
}

void export_tokens(QueryCompletion* completion) {
  Relation table = open_token_table(AccessShareLock);
  CopyToState copy = BeginCopyTo(nullptr, table, nullptr, InvalidOid, nullptr, false, nullptr, NIL, NIL);
  const uint64 row_count = DoCopyTo(copy);
  EndCopyTo(copy);
  table_close(table, NoLock);
  if (completion != nullptr) SetQueryCompletion(completion, CMDTAG_COPY, row_count);
}

/// Returns null unless `node` sets `parameter_name` to a value.
const char* find_assigned_value(Node* node, std::string_view parameter_name) {
  if (!IsA(node, VariableSetStmt)) return nullptr;
  auto* statement = reinterpret_cast<VariableSetStmt*>(node);
  return statement->kind == VAR_SET_VALUE && statement->name == parameter_name
             ? ExtractSetVariableArgs(statement)
             : nullptr;
}

void set_sources_complete(const char* value, bool is_top_level) {
  // A final verdict cannot rest on a declaration that may still be rolled back.
  PreventInTransactionBlock(is_top_level, "SET outcome_tokens.complete");
  PreventCommandIfReadOnly("SET outcome_tokens.complete");
  if (!object_ownercheck(DatabaseRelationId, MyDatabaseId, GetUserId()))
    aclcheck_error(ACLCHECK_NOT_OWNER, OBJECT_DATABASE, get_database_name(MyDatabaseId));
  if (DatumGetBool(DirectFunctionCall1(boolin, CStringGetDatum(value)))) complete_token_sources();
}

/// A role that may tag transactions can already commit any unresolved token.
void check_restore_privilege() {
  const Oid function_id = DatumGetObjectId(
      DirectFunctionCall1(regprocedurein, CStringGetDatum("baton.tag_transaction(pg_catalog.text)")));
  aclcheck_error(object_aclcheck(ProcedureRelationId, function_id, GetUserId(), ACL_EXECUTE), OBJECT_FUNCTION,
                 "tag_transaction");
}

int read_dumped_rows(void* output, int /*min_bytes*/, int max_bytes) {
  const size_t size_bytes = unread_rows.copy(static_cast<char*>(output), max_bytes);
  unread_rows.remove_prefix(size_bytes);
  return static_cast<int>(size_bytes);
}

void restore_tokens(const char* rows) {
  PreventCommandIfReadOnly("SET outcome_tokens.restore");
  PreventCommandIfParallelMode("SET outcome_tokens.restore");
  PushActiveSnapshot(GetTransactionSnapshot());
  create_missing_extension();
  check_restore_privilege();
  Relation table = open_token_table(ExclusiveLock);
  unread_rows = rows;
  // The statement's text has already been converted from the client's encoding.
  DefElem* encoding = makeDefElem(
      pstrdup("encoding"), reinterpret_cast<Node*>(makeString(pstrdup(GetDatabaseEncodingName()))), -1);
  CopyFromState copy =
      BeginCopyFrom(nullptr, table, nullptr, nullptr, false, read_dumped_rows, NIL, lappend(NIL, encoding));
  std::array<Datum, kColumnCount> values = {};
  std::array<bool, kColumnCount> null_flags = {};
  while (NextCopyFrom(copy, nullptr, values.data(), null_flags.data())) {
    CHECK_FOR_INTERRUPTS();
    text* token = std::ranges::count(null_flags, true) == 0 ? DatumGetTextP(values[0]) : nullptr;
    if (token == nullptr || VARSIZE_ANY_EXHDR(token) == 0 || VARSIZE_ANY_EXHDR(token) > kMaxTokenBytes) {
      ereport(
          ERROR, errcode(ERRCODE_INVALID_PARAMETER_VALUE),
          errmsg("each row of outcome_tokens.restore must have a token of 1 to %d bytes and no null value",
                 kMaxTokenBytes));
    }
    if (merge_token_row(table, token, DatumGetBool(values[1]), DatumGetTimestampTz(values[2]))) continue;
    ereport(WARNING, errmsg("token \"%s\" keeps its outcome in this database, which differs from the dump's",
                            text_to_cstring(token)));
  }
  EndCopyFrom(copy);
  table_close(table, NoLock);
  PopActiveSnapshot();
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  if (is_token_export_by_owner(statement->utilityStmt)) return export_tokens(completion);
  if (const char* rows = find_assigned_value(statement->utilityStmt, kRestoreParameter))
    return restore_tokens(rows);
  if (const char* value = find_assigned_value(statement->utilityStmt, kCompleteParameter))
    return set_sources_complete(value, context == PROCESS_UTILITY_TOPLEVEL);
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
}

}  // namespace

void create_missing_extension() {
  if (OidIsValid(get_extension_oid("baton", /*missing_ok=*/true))) return;
  // Several workers of a parallel restore can get here.
  LockDatabaseObject(ExtensionRelationId, InvalidOid, 0, ExclusiveLock);
  if (OidIsValid(get_extension_oid("baton", /*missing_ok=*/true)))
    return UnlockDatabaseObject(ExtensionRelationId, InvalidOid, 0, ExclusiveLock);
  SPI_connect();
  SPI_execute("CREATE EXTENSION baton", /*read_only=*/false, 0);
  SPI_finish();
}

void init_token_dumps() { previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility); }

}  // namespace baton::compute
