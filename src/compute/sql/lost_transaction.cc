#include "compute/sql/lost_transaction.h"

#include <utility>

#include "common/lost_transaction.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "tcop/utility.h"
}

namespace baton::compute {
namespace {

ProcessUtility_hook_type previous_utility_hook = nullptr;
/// Identifies the transaction, because a failed one has no id.
TimestampTz lost_transaction_start_time = 0;
/// The number of errors that must still be sent until the client knows that the transaction has failed.
int unreported_error_count = 0;

[[noreturn]] void raise_lost_transaction_error() {
  ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE), errmsg("%s", kLostTransactionMessage));
  pg_unreachable();
}

void check_statement(const Node* node) {
  if (IsA(node, VariableSetStmt)) {
    const auto* assignment = reinterpret_cast<const VariableSetStmt*>(node);
    if (assignment->name == nullptr || assignment->name != kLostTransactionParameter) return;
    // The proxy discards this statement's error.
    unreported_error_count = assignment->kind == VAR_SET_DEFAULT ? 0 : 2;
    lost_transaction_start_time = GetCurrentTransactionStartTimestamp();
    raise_lost_transaction_error();
  }
  if (!IsA(node, TransactionStmt) || !IsAbortedTransactionBlockState() ||
      lost_transaction_start_time != GetCurrentTransactionStartTimestamp()) {
    return;
  }
  const auto* statement = reinterpret_cast<const TransactionStmt*>(node);
  const bool is_commit = statement->kind == TRANS_STMT_COMMIT || statement->kind == TRANS_STMT_PREPARE;
  if (is_commit && unreported_error_count > 0) {
    // As after a serialization failure at commit, the session is then outside a transaction.
    UserAbortTransactionBlock(/*chain=*/false);
    raise_lost_transaction_error();
  }
  if (statement->chain) {
    ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
            errmsg("terminating connection because the isolation level and access mode that AND CHAIN "
                   "continues were lost in a swap"));
  }
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  check_statement(statement->utilityStmt);
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
}

}  // namespace

void record_sent_error() {
  if (unreported_error_count > 0) --unreported_error_count;
}

void init_lost_transactions() { previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility); }

}  // namespace baton::compute
