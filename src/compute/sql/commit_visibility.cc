#include "compute/sql/commit_visibility.h"

#include <atomic>
#include <memory>

#include "compute/shared_memory.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/xact.h"
#include "storage/procnumber.h"
#include "tcop/utility.h"
}

namespace baton::compute {
namespace {

constexpr long kPollIntervalUs = 200;

/// Odd from before a process inserts a commit record until that commit is visible or has failed.
struct alignas(64) CommitCounter {
  std::atomic<uint32_t> value;
};

/// By process number.
CommitCounter* counters = nullptr;
bool is_committing = false;
ProcessUtility_hook_type previous_utility_hook = nullptr;

void set_committing(bool new_is_committing) {
  if (std::exchange(is_committing, new_is_committing) != new_is_committing) ++counters[MyProcNumber].value;
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  if (event == XACT_EVENT_PRE_COMMIT && TransactionIdIsValid(GetTopTransactionIdIfAny()))
    set_committing(true);
  if (event == XACT_EVENT_COMMIT || event == XACT_EVENT_ABORT) set_committing(false);
}

/// COMMIT PREPARED runs in a transaction without an id, whose end resets the counter.
void detect_commit_prepared(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                            ProcessUtilityContext context, ParamListInfo parameters,
                            QueryEnvironment* environment, DestReceiver* destination,
                            QueryCompletion* completion) {
  const Node* node = statement->utilityStmt;
  if (IsA(node, TransactionStmt) && !IsTransactionBlock() &&
      reinterpret_cast<const TransactionStmt*>(node)->kind == TRANS_STMT_COMMIT_PREPARED) {
    set_committing(true);
  }
  (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
      statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
}

}  // namespace

void init_commit_visibility() {
  register_shared_memory(
      "baton commit counters", [] { return MaxBackends * sizeof(CommitCounter); },
      [](std::span<char> memory) {
        counters = reinterpret_cast<CommitCounter*>(memory.data());
        std::uninitialized_value_construct_n(counters, MaxBackends);
      });
  // Callbacks run in reverse order of registration, so this one sees ids that later ones assign.
  RegisterXactCallback(handle_transaction_event, nullptr);
  previous_utility_hook = std::exchange(ProcessUtility_hook, detect_commit_prepared);
}

void wait_for_visible_commits() {
  auto* values = palloc_array(uint32_t, MaxBackends);
  for (int index = 0; index < MaxBackends; ++index) values[index] = counters[index].value;
  for (int index = 0; index < MaxBackends; ++index) {
    while (index != MyProcNumber && values[index] % 2 == 1 && counters[index].value == values[index]) {
      CHECK_FOR_INTERRUPTS();
      pg_usleep(kPollIntervalUs);
    }
  }
  pfree(values);
}

}  // namespace baton::compute
