#include "compute/sql/lost_transaction.h"

#include <utility>

#include "common/lost_transaction.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "libpq/protocol.h"
#include "parser/parser.h"
#include "tcop/utility.h"
}

namespace baton::compute {
namespace {

/// The bits of a transaction mode; see docs/formats/link.md.
constexpr uint8_t kIsolationLevelMask = 3;
constexpr uint8_t kReadOnlyFlag = 4;
constexpr uint8_t kDeferrableFlag = 8;
constexpr uint8_t kKnownModeFlag = 16;

ProcessUtility_hook_type previous_utility_hook = nullptr;
/// Identifies the transaction, because a failed one has no id.
TimestampTz lost_transaction_start_time = 0;
uint8_t lost_transaction_mode = 0;
/// The number of errors that must still be sent until the client knows that the transaction has failed.
int unreported_error_count = 0;
/// The transaction could have committed on the lost compute, so its COMMIT must raise an error.
bool is_commit_expected = false;
/// The current request has had that error where PostgreSQL would have continued. The failed block stays open
/// until the request's end shows that the error has skipped no BEGIN.
bool is_skipping_after_commit = false;
/// Later requests expect a transaction block, and must not run in autocommit mode.
bool may_have_skipped_begin = false;
/// Of the client's latest message.
char message_type = 0;

[[noreturn]] void raise_lost_transaction_error() {
  ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE), errmsg("%s", kLostTransactionMessage));
  pg_unreachable();
}

/// Returns whether a BEGIN or START TRANSACTION follows `statement` in `query`.
bool has_later_begin(const PlannedStmt& statement, const char* query) {
  if (statement.stmt_len == 0) return false;
  const List* statements =
      raw_parser(query + statement.stmt_location + statement.stmt_len, RAW_PARSE_DEFAULT);
  for (int index = 0; index < list_length(statements); ++index) {
    const Node* node = list_nth_node(RawStmt, statements, index)->stmt;
    if (!IsA(node, TransactionStmt)) continue;
    const TransactionStmtKind kind = reinterpret_cast<const TransactionStmt*>(node)->kind;
    if (kind == TRANS_STMT_BEGIN || kind == TRANS_STMT_START) return true;
  }
  return false;
}

bool is_in_lost_transaction() { return lost_transaction_start_time == GetCurrentTransactionStartTimestamp(); }

/// Unlike a SET, this outlasts the transaction's abort.
void restore_transaction_mode() {
  if (lost_transaction_mode == 0) return;
  const SavedTransactionCharacteristics characteristics = {
      .save_XactIsoLevel = lost_transaction_mode & kIsolationLevelMask,
      .save_XactReadOnly = (lost_transaction_mode & kReadOnlyFlag) != 0,
      .save_XactDeferrable = (lost_transaction_mode & kDeferrableFlag) != 0};
  RestoreTransactionCharacteristics(&characteristics);
}

void check_statement(const PlannedStmt& planned_statement, const char* query) {
  const Node* node = planned_statement.utilityStmt;
  if (IsA(node, VariableSetStmt)) {
    const auto* assignment = reinterpret_cast<const VariableSetStmt*>(node);
    if (assignment->name == nullptr || assignment->name != kLostTransactionParameter) return;
    is_commit_expected = assignment->kind != VAR_SET_DEFAULT;
    // The proxy discards this statement's error.
    unreported_error_count = is_commit_expected && query != kReportedLossQuery ? 2 : 0;
    lost_transaction_start_time = GetCurrentTransactionStartTimestamp();
    restore_transaction_mode();
    raise_lost_transaction_error();
  }
  if (!IsA(node, TransactionStmt) || !IsAbortedTransactionBlockState() || !is_in_lost_transaction()) return;
  const auto* statement = reinterpret_cast<const TransactionStmt*>(node);
  if (statement->kind == TRANS_STMT_ROLLBACK_TO) {
    is_commit_expected = true;
    raise_lost_transaction_error();
  }
  const bool is_commit = statement->kind == TRANS_STMT_COMMIT || statement->kind == TRANS_STMT_PREPARE;
  const bool is_reported = unreported_error_count == 0;
  const bool must_fail = is_commit && is_commit_expected;
  if (statement->chain && !must_fail && lost_transaction_mode == 0) {
    ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
            errmsg("terminating connection because the isolation level and access mode that AND CHAIN "
                   "continues were lost in a swap"));
  }
  if (!must_fail) return;
  is_commit_expected = false;
  // A client need not expect an error from the COMMIT of a failed or read-only transaction.
  is_skipping_after_commit = is_reported || (lost_transaction_mode & kReadOnlyFlag) != 0;
  may_have_skipped_begin = statement->chain || has_later_begin(planned_statement, query);
  // As after a serialization failure at commit, the session is then outside a transaction.
  if (!is_skipping_after_commit || (!may_have_skipped_begin && message_type == PqMsg_Query))
    UserAbortTransactionBlock(/*chain=*/false);
  raise_lost_transaction_error();
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  check_statement(*statement, query);
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
}

}  // namespace

uint8_t get_transaction_mode() {
  if (!IsTransactionBlock()) return 0;
  if (is_in_lost_transaction()) return lost_transaction_mode;
  return kKnownModeFlag | XactIsoLevel | (XactReadOnly ? kReadOnlyFlag : 0) |
         (XactDeferrable ? kDeferrableFlag : 0);
}

void set_lost_transaction_mode(uint8_t mode) { lost_transaction_mode = mode; }

void record_sent_error() {
  if (unreported_error_count > 0) --unreported_error_count;
}

void record_sent_ready_for_query() { is_skipping_after_commit = false; }

void check_received_message(char type) {
  message_type = type;
  if (!is_skipping_after_commit) return;
  may_have_skipped_begin |= type == PqMsg_Execute;
  // The client would wait forever for the ReadyForQuery of a skipped Query.
  if (type == PqMsg_Query) {
    ereport(
        FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
        errmsg(
            "terminating connection because a Query message without a preceding Sync follows the COMMIT of a "
            "transaction that a swap rolled back"));
  }
}

void finish_failed_commit() {
  if (!is_skipping_after_commit || may_have_skipped_begin) return;
  const MemoryContext caller_context = CurrentMemoryContext;
  AbortOutOfAnyTransaction();
  MemoryContextSwitchTo(caller_context);
}

void init_lost_transactions() { previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility); }

}  // namespace baton::compute
