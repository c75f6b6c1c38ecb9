#include "compute/prefetch/lookahead_rules.h"

#include <utility>

#include "compute/postgres_api.h"

extern "C" {
#include "access/parallel.h"
#include "catalog/pg_proc.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "optimizer/optimizer.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
}

namespace baton::compute {
namespace {

/// The running statement if it has no row limit, as a cursor's fetch has. After an error that was caught, it
/// names a statement that has ended. Never dereferenced.
const EState* unlimited_statement = nullptr;
ExecutorRun_hook_type previous_run_hook = nullptr;

void run_executor(QueryDesc* query, ScanDirection direction, uint64 row_count, bool executes_once) {
  const bool is_unlimited = row_count == 0 && ScanDirectionIsForward(direction) && !IsParallelWorker();
  const EState* enclosing_statement =
      std::exchange(unlimited_statement, is_unlimited ? query->estate : nullptr);
  (previous_run_hook != nullptr ? previous_run_hook : standard_ExecutorRun)(query, direction, row_count,
                                                                            executes_once);
  unlimited_statement = enclosing_statement;
}

/// Returns whether `target` is in `plan` and runs to its end, given whether `plan` does.
bool completes_node(Plan* plan, bool is_completed, const Plan* target) {
  if (plan == nullptr || plan == target) return plan == target && is_completed;
  switch (nodeTag(plan)) {
    case T_Hash:
    case T_Sort:
      return completes_node(outerPlan(plan), true, target);
    case T_Agg: {
      const AggStrategy strategy = castNode(Agg, plan)->aggstrategy;
      return completes_node(outerPlan(plan), is_completed || strategy == AGG_PLAIN || strategy == AGG_HASHED,
                            target);
    }
    case T_Group:
    case T_LockRows:
    case T_ModifyTable:
    case T_NestLoop:
    case T_ProjectSet:
    case T_Result:
    case T_Unique:
      return completes_node(outerPlan(plan), is_completed, target) ||
             completes_node(innerPlan(plan), false, target);
    case T_SubqueryScan:
      return completes_node(castNode(SubqueryScan, plan)->subplan, is_completed, target);
    default:
      return completes_node(outerPlan(plan), false, target) || completes_node(innerPlan(plan), false, target);
  }
}

bool is_order_dependent_function(Oid function, void* allows_nextval) {
  if (function == F_NEXTVAL) return !*static_cast<bool*>(allows_nextval);
  if (function == F_NOW || function == F_GEN_RANDOM_UUID) return false;
  return function >= FirstGenbkiObjectId || func_volatile(function) != PROVOLATILE_IMMUTABLE;
}

bool is_order_dependent_expression(Node* node, void* allows_nextval) {
  if (node == nullptr) return false;
  switch (nodeTag(node)) {
    case T_NextValueExpr:
      return !*static_cast<bool*>(allows_nextval);
    case T_SQLValueFunction:
      return castNode(SQLValueFunction, node)->op != SVFOP_CURRENT_TIMESTAMP;
    case T_ArrayExpr:
    case T_BoolExpr:
    case T_BooleanTest:
    case T_CaseExpr:
    case T_CaseTestExpr:
    case T_CoalesceExpr:
    case T_CoerceViaIO:
    case T_Const:
    case T_DistinctExpr:
    case T_FuncExpr:
    case T_List:
    case T_NullTest:
    case T_OpExpr:
    case T_Param:
    case T_RelabelType:
    case T_RowExpr:
    case T_ScalarArrayOpExpr:
    case T_TargetEntry:
    case T_Var:
      return check_functions_in_node(node, is_order_dependent_function, allows_nextval) ||
             expression_tree_walker_impl(node, is_order_dependent_expression, allows_nextval);
    default:
      return true;
  }
}

}  // namespace

void init_lookahead_rules() { previous_run_hook = std::exchange(ExecutorRun_hook, run_executor); }

bool runs_to_completion(const PlanState& node) {
  const EState& statement = *node.state;
  if (statement.es_plannedstmt == nullptr || statement.es_epq_active != nullptr) return false;
  const List* subplans = statement.es_plannedstmt->subplans;
  for (int index = 0; index < list_length(subplans); ++index) {
    if (completes_node(static_cast<Plan*>(list_nth(subplans, index)), false, node.plan)) return true;
  }
  return completes_node(statement.es_plannedstmt->planTree, &statement == unlimited_statement, node.plan);
}

bool is_order_independent(Plan* plan, bool allows_nextval) {
  if (plan == nullptr) return true;
  const auto is_independent = [&](List* expressions) {
    return !is_order_dependent_expression(reinterpret_cast<Node*>(expressions), &allows_nextval);
  };
  if (!is_independent(plan->targetlist) || !is_independent(plan->qual)) return false;
  switch (nodeTag(plan)) {
    // These have consumed their input before their first row.
    case T_FunctionScan:
    case T_Sort:
    case T_SeqScan:
      return true;
    case T_BitmapHeapScan:
      return is_independent(castNode(BitmapHeapScan, plan)->bitmapqualorig);
    case T_IndexOnlyScan:
      return is_independent(castNode(IndexOnlyScan, plan)->recheckqual) &&
             castNode(IndexOnlyScan, plan)->indexorderby == NIL;
    case T_IndexScan:
      return is_independent(castNode(IndexScan, plan)->indexqualorig) &&
             castNode(IndexScan, plan)->indexorderby == NIL;
    case T_ValuesScan:
      return is_independent(castNode(ValuesScan, plan)->values_lists);
    case T_SubqueryScan:
      return is_order_independent(castNode(SubqueryScan, plan)->subplan, allows_nextval);
    case T_NestLoop:
      // The inner plan starts again for each row.
      return (IsA(innerPlan(plan), IndexScan) || IsA(innerPlan(plan), IndexOnlyScan)) &&
             innerPlan(plan)->initPlan == NIL && is_independent(castNode(NestLoop, plan)->join.joinqual) &&
             is_order_independent(innerPlan(plan), allows_nextval) &&
             is_order_independent(outerPlan(plan), allows_nextval);
    case T_Limit:
    case T_ProjectSet:
    case T_Result:
      return is_order_independent(outerPlan(plan), allows_nextval);
    default:
      return false;
  }
}

bool ignores_sequences(const ModifyTableState& insertion) {
  const ResultRelInfo& target = *insertion.resultRelInfo;
  const ModifyTable& plan = *castNode(ModifyTable, insertion.ps.plan);
  // Other parts of the statement can run between the rows of a WITH query.
  if (&plan.plan != insertion.ps.state->es_plannedstmt->planTree ||
      plan.onConflictAction == ONCONFLICT_UPDATE || plan.withCheckOptionLists != NIL ||
      insertion.ps.state->es_plannedstmt->subplans != NIL ||
      contain_mutable_functions(reinterpret_cast<Node*>(plan.returningLists)))
    return false;
  for (int index = 0; target.ri_TrigDesc != nullptr && index < target.ri_TrigDesc->numtriggers; ++index) {
    if (!target.ri_TrigDesc->triggers[index].tgisinternal) return false;
  }
  const TupleConstr* constraints = RelationGetDescr(target.ri_RelationDesc)->constr;
  for (int index = 0; constraints != nullptr && index < constraints->num_check; ++index) {
    if (contain_mutable_functions(static_cast<Node*>(stringToNode(constraints->check[index].ccbin))))
      return false;
  }
  return true;
}

}  // namespace baton::compute
