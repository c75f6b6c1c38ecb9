#include "compute/storage/write_purpose.h"

#include <string_view>
#include <utility>

#include "compute/storage/storage_quota.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/parallel.h"
#include "access/xact.h"
#include "commands/defrem.h"
#include "executor/executor.h"
#include "postmaster/bgworker.h"
#include "tcop/utility.h"
#include "utils/fmgrprotos.h"
}

namespace baton::compute {
namespace {

struct StatementScope {
  WritePurpose purpose = WritePurpose::kRows;
  /// Whether this statement or an outer one deletes rows or relations.
  bool is_deleting = false;

  friend bool operator==(const StatementScope&, const StatementScope&) = default;
};

ProcessUtility_hook_type previous_utility_hook = nullptr;
ExecutorRun_hook_type previous_run_hook = nullptr;
ExecutorFinish_hook_type previous_finish_hook = nullptr;
/// Empty until a statement's scope differs from that of its process.
std::optional<StatementScope> current_scope;
std::optional<WritePurpose> overriding_purpose;
/// Whether this transaction has run a deletion, whose deferred triggers fire outside of its scope.
bool has_deleted = false;

bool is_cron_launcher() {
  return MyBgworkerEntry != nullptr &&
         std::string_view(MyBgworkerEntry->bgw_function_name) == "PgCronLauncherMain";
}

/// Outside the executor, a parallel worker extends relations only for VACUUM.
StatementScope get_scope() {
  if (current_scope) return *current_scope;
  return {AmAutoVacuumWorkerProcess() || IsParallelWorker() ? WritePurpose::kMaintenance
                                                            : WritePurpose::kRows};
}

template <class Function>
void run_in_scope(StatementScope scope, Function function) {
  const StatementScope outer_scope = get_scope();
  if (outer_scope.is_deleting && scope.purpose != WritePurpose::kMaintenance)
    scope = {WritePurpose::kDeletionEffect, true};
  has_deleted |= scope.is_deleting;
  if (scope == outer_scope) return function();
  const std::optional<StatementScope> previous_scope = std::exchange(current_scope, scope);
  PG_TRY();
  function();
  PG_FINALLY();
  current_scope = previous_scope;
  PG_END_TRY();
}

bool is_concurrent_reindex(const ReindexStmt* statement) {
  bool is_concurrent = false;
  for (int index = 0; index < list_length(statement->params); ++index) {
    auto* option = list_nth_node(DefElem, statement->params, index);
    if (std::string_view(option->defname) == "concurrently") is_concurrent = defGetBoolean(option);
  }
  return is_concurrent;
}

StatementScope classify_utility(Node* statement) {
  const CommandTag tag = CreateCommandTag(statement);
  if (tag == CMDTAG_TRUNCATE_TABLE || std::string_view(GetCommandTagName(tag)).starts_with("DROP "))
    return {WritePurpose::kMaintenance, true};
  if (IsA(statement, ReindexStmt) && is_concurrent_reindex(castNode(ReindexStmt, statement)))
    return {WritePurpose::kConcurrentReindex};
  if (tag == CMDTAG_VACUUM || tag == CMDTAG_REINDEX || tag == CMDTAG_CLUSTER)
    return {WritePurpose::kMaintenance};
  return {IsA(statement, CopyStmt) ? WritePurpose::kRows : WritePurpose::kDefinition};
}

bool deletes_rows(const void* node) {
  if (!IsA(node, ModifyTableState)) return false;
  const auto* modification = static_cast<const ModifyTableState*>(node);
  return modification->operation == CMD_DELETE || (modification->mt_merge_subcommands & MERGE_DELETE) != 0;
}

StatementScope classify_query(const QueryDesc* query) {
  bool is_deleting = deletes_rows(query->planstate);
  const List* subqueries = query->estate->es_auxmodifytables;
  for (int index = 0; index < list_length(subqueries); ++index)
    is_deleting |= deletes_rows(list_nth(subqueries, index));
  return {WritePurpose::kRows, is_deleting};
}

void process_utility(PlannedStmt* statement, const char* query, bool is_tree_read_only,
                     ProcessUtilityContext context, ParamListInfo parameters, QueryEnvironment* environment,
                     DestReceiver* destination, QueryCompletion* completion) {
  const auto run_statement = [&] {
    (previous_utility_hook != nullptr ? previous_utility_hook : standard_ProcessUtility)(
        statement, query, is_tree_read_only, context, parameters, environment, destination, completion);
  };
  Node* node = statement->utilityStmt;
  if (!IsA(node, DropdbStmt) && !IsA(node, CreatedbStmt))
    return run_in_scope(classify_utility(node), run_statement);
  // DROP DATABASE and a failed CREATE DATABASE remove relations without the storage manager.
  PG_TRY();
  run_in_scope(classify_utility(node), run_statement);
  PG_FINALLY();
  record_storage_reduction();
  PG_END_TRY();
}

void run_executor(QueryDesc* query, ScanDirection direction, uint64 row_limit, bool is_only_run) {
  // An error would end the launcher, so a run starts without its row in cron.job_run_details.
  if (query->operation == CMD_INSERT && is_cron_launcher() && !has_job_history_reserve()) return;
  run_in_scope(classify_query(query), [&] {
    (previous_run_hook != nullptr ? previous_run_hook : standard_ExecutorRun)(query, direction, row_limit,
                                                                              is_only_run);
  });
}

void finish_executor(QueryDesc* query) {
  run_in_scope(classify_query(query), [&] {
    (previous_finish_hook != nullptr ? previous_finish_hook : standard_ExecutorFinish)(query);
  });
}

}  // namespace

void init_write_purposes() {
  previous_utility_hook = std::exchange(ProcessUtility_hook, process_utility);
  previous_run_hook = std::exchange(ExecutorRun_hook, run_executor);
  previous_finish_hook = std::exchange(ExecutorFinish_hook, finish_executor);
  RegisterXactCallback(
      [](XactEvent, void*) {
        overriding_purpose.reset();
        has_deleted = false;
      },
      nullptr);
  RegisterSubXactCallback(
      [](SubXactEvent, SubTransactionId, SubTransactionId, void*) { overriding_purpose.reset(); }, nullptr);
}

WritePurpose get_write_purpose() {
  if (is_cron_launcher()) return WritePurpose::kJobHistory;
  const WritePurpose purpose = overriding_purpose.value_or(get_scope().purpose);
  const bool may_be_deferred_trigger = has_deleted && purpose == WritePurpose::kRows &&
                                       DatumGetInt32(DirectFunctionCall1(pg_trigger_depth, 0)) > 0;
  return may_be_deferred_trigger ? WritePurpose::kDeletionEffect : purpose;
}

void override_write_purpose(std::optional<WritePurpose> purpose) { overriding_purpose = purpose; }

}  // namespace baton::compute
