#include "compute/log/irreversible_changes.h"

#include <utility>

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "storage/proc.h"
#include "tcop/utility.h"
}

namespace baton::compute {
namespace {

ProcessUtility_hook_type previous_utility_hook = nullptr;
/// Valid while a statement runs that is_concurrent_removal accepts.
LocalTransactionId first_transaction_id = InvalidLocalTransactionId;

/// These statements commit their visible effect first, and then change a few catalog rows. A concurrent
/// index build is not among them: it writes the whole index after its first commit.
bool is_concurrent_removal(const Node* node) {
  if (IsA(node, DropStmt)) return reinterpret_cast<const DropStmt*>(node)->concurrent;
  if (!IsA(node, AlterTableStmt)) return false;
  const List* commands = reinterpret_cast<const AlterTableStmt*>(node)->cmds;
  if (commands == NIL) return false;
  const auto* command = static_cast<const AlterTableCmd*>(linitial(commands));
  return command->subtype == AT_DetachPartition &&
         reinterpret_cast<const PartitionCmd*>(command->def)->concurrent;
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  const auto run_statement = [&] {
    (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
        statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
  };
  if (context != PROCESS_UTILITY_TOPLEVEL || !is_concurrent_removal(statement->utilityStmt))
    return run_statement();
  first_transaction_id = MyProc->vxid.lxid;
  PG_TRY();
  run_statement();
  // The caller commits the last transaction.
  if (has_irreversible_change()) MyXactFlags |= XACT_FLAGS_IRREVERSIBLE;
  PG_FINALLY();
  first_transaction_id = InvalidLocalTransactionId;
  PG_END_TRY();
}

}  // namespace

void init_irreversible_changes() {
  previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility);
}

bool has_irreversible_change() {
  if (LocalTransactionIdIsValid(first_transaction_id) && MyProc->vxid.lxid != first_transaction_id)
    return true;
  return IsTransactionState() && (MyXactFlags & XACT_FLAGS_IRREVERSIBLE) != 0;
}

}  // namespace baton::compute
