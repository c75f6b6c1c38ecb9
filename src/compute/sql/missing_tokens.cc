#include "compute/sql/missing_tokens.h"

#include <cstring>
#include <string_view>
#include <utility>

#include "common/import_subscription.h"

#include "compute/sql/token_dumps.h"
#include "compute/sql/token_table.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/namespace.h"
#include "catalog/pg_database_d.h"
#include "catalog/pg_type_d.h"
#include "commands/extension.h"
#include "nodes/makefuncs.h"
#include "parser/analyze.h"
#include "replication/outcome_tokens.h"
#include "replication/walreceiver.h"
#include "replication/worker_internal.h"
#include "storage/proc.h"
#include "utils/acl.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/snapmgr.h"
}

namespace baton::compute {
namespace {

/// No schema can have this prefix. The bundled pg_dump appends the number of its dump.
constexpr const char* kMarkerSchema = "pg_source_tokens";
constexpr const char* kSearchPathQuery = "SELECT pg_catalog.current_schemas(false)";
/// Returns a row only in a database with tokens.
constexpr const char* kPublisherQuery = "SELECT 'pg_source_tokens' WHERE false";

post_parse_analyze_hook_type previous_analyze_hook = nullptr;
/// The last transaction that has received rows of a source.
LocalTransactionId receiving_transaction_id = InvalidLocalTransactionId;

bool has_extension() { return OidIsValid(get_extension_oid("baton", /*missing_ok=*/true)); }

/// Returns whether the source is new.
bool record_source(const char* source_name) {
  receiving_transaction_id = MyProc->vxid.lxid;
  if (!has_extension() &&
      object_aclcheck(DatabaseRelationId, MyDatabaseId, GetUserId(), ACL_CREATE) != ACLCHECK_OK)
    return false;
  PushActiveSnapshot(GetTransactionSnapshot());
  create_missing_extension();
  const bool is_new = insert_token_source(source_name);
  PopActiveSnapshot();
  return is_new;
}

/// pg_dump and table synchronization both read in such a transaction.
bool is_copy_transaction() {
  return XactReadOnly && IsolationUsesXactSnapshot() && namespace_search_path[0] == '\0';
}

void announce_tokens(std::string_view query_text, Query& query) {
  if (query_text != kSearchPathQuery && query_text != kPublisherQuery) return;
  if (!has_extension() || !may_have_committed_tokens()) return;
  Datum name = DirectFunctionCall1(namein, CStringGetDatum(kMarkerSchema));
  linitial_node(TargetEntry, query.targetList)->expr = reinterpret_cast<Expr*>(
      makeConst(NAMEARRAYOID, -1, InvalidOid, -1, PointerGetDatum(construct_array_builtin(&name, 1, NAMEOID)),
                /*constisnull=*/false, /*constbyval=*/false));
  query.jointree->quals = nullptr;
}

bool is_row_load(const Query& query) {
  return query.commandType == CMD_INSERT ||
         (query.utilityStmt != nullptr && IsA(query.utilityStmt, CopyStmt) &&
          castNode(CopyStmt, query.utilityStmt)->is_from);
}

void record_restored_dump() {
  const char* marker = std::strstr(namespace_search_path, kMarkerSchema);
  if (marker == nullptr) return;
  const char* source_name = pnstrdup(marker, Min(std::strcspn(marker, "\", "), NAMEDATALEN));
  // A parallel restore of a numbered dump can load rows before the tokens.
  if (record_source(source_name) && std::strcmp(source_name, kMarkerSchema) == 0) {
    ereport(WARNING, errmsg("this dump lacks the transaction tokens of its source"),
            errdetail("baton.get_outcome() will fail for unknown tokens."), errhint(kIncompleteSourceHint));
  }
}

void inspect_query(ParseState* state, Query* query, JumbleState* jumble_state) {
  if (previous_analyze_hook != nullptr) previous_analyze_hook(state, query, jumble_state);
  if (is_copy_transaction()) announce_tokens(state->p_sourcetext, *query);
  if (!XactReadOnly && is_row_load(*query)) record_restored_dump();
}

void record_subscription() {
  receiving_transaction_id = MyProc->vxid.lxid;
  // The cutover of an import copies the tokens, but not to this database's subscribers.
  if (std::strcmp(MySubscription->name, kImportSubscription) == 0) return;
  record_source(
      psprintf("%s%s (OID %u)", kSubscriptionSourcePrefix, MySubscription->name, MySubscription->oid));
}

void check_publisher_tokens() {
  constexpr Oid kColumnType = TEXTOID;
  WalRcvExecResult* result = walrcv_exec(LogRepWorkerWalRcvConn, kPublisherQuery, 1, &kColumnType);
  if (result->status != WALRCV_OK_TUPLES) {
    ereport(ERROR, errcode(ERRCODE_CONNECTION_FAILURE),
            errmsg("could not ask the publisher for transaction tokens: %s", result->err));
  }
  if (tuplestore_tuple_count(result->tuplestore) > 0) record_subscription();
  walrcv_clear_result(result);
}

}  // namespace

void init_missing_tokens() {
  previous_analyze_hook = std::exchange(post_parse_analyze_hook, inspect_query);
  table_copy_hook = check_publisher_tokens;
  tagged_transaction_hook = record_subscription;
}

void announce_received_rows() {
  if (MyProc->vxid.lxid == receiving_transaction_id && XLogLogicalInfoActive() &&
      TransactionIdIsValid(GetTopTransactionIdIfAny()) && has_extension())
    mark_transaction_as_tagged();
}

}  // namespace baton::compute
