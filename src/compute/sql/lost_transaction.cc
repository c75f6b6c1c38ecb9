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

[[noreturn]] void raise_lost_transaction_error() {
  ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE), errmsg("%s", kLostTransactionMessage));
  pg_unreachable();
}

void check_statement(const Node* node) {
  if (IsA(node, VariableSetStmt)) {
    const char* name = reinterpret_cast<const VariableSetStmt*>(node)->name;
    if (name == nullptr || name != kLostTransactionParameter) return;
    lost_transaction_start_time = GetCurrentTransactionStartTimestamp();
    raise_lost_transaction_error();
  }
  if (!IsA(node, TransactionStmt) || !IsAbortedTransactionBlockState() ||
      lost_transaction_start_time != GetCurrentTransactionStartTimestamp()) {
    return;
  }
  const auto* statement = reinterpret_cast<const TransactionStmt*>(node);
  if (statement->kind == TRANS_STMT_ROLLBACK && statement->chain) {
    ereport(FATAL, errcode(ERRCODE_ADMIN_SHUTDOWN),
            errmsg("terminating connection because the isolation level and access mode that AND CHAIN "
                   "continues were lost in a swap"));
  }
  if (statement->kind != TRANS_STMT_COMMIT && statement->kind != TRANS_STMT_PREPARE) return;
  // As after a serialization failure at commit, the session is then outside a transaction.
  UserAbortTransactionBlock(/*chain=*/false);
  raise_lost_transaction_error();
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  check_statement(statement->utilityStmt);
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
}

}  // namespace

void init_lost_transactions() { previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility); }

}  // namespace baton::compute
