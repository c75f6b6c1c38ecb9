#include "compute/prefetch/lookahead_rules.h"

#include <utility>

#include "compute/postgres_api.h"

extern "C" {
#include "access/parallel.h"
#include "access/sysattr.h"
#include "access/xact.h"
#include "catalog/pg_proc.h"
#include "executor/executor.h"
#include "nodes/nodeFuncs.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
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

/// A leakproof function raises no error and sends no notice that depends on its arguments.
bool is_order_dependent_function(Oid function, void* /*context*/) {
  if (function == F_NOW || function == F_GEN_RANDOM_UUID) return false;
  return function >= FirstGenbkiObjectId || func_volatile(function) != PROVOLATILE_IMMUTABLE ||
         !get_func_leakproof(function);
}

bool is_order_dependent_expression(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  switch (nodeTag(node)) {
    case T_SQLValueFunction:
      return castNode(SQLValueFunction, node)->op != SVFOP_CURRENT_TIMESTAMP;
    case T_Var: {
      // The statement's own locks and updates change system columns such as xmax.
      const AttrNumber column = castNode(Var, node)->varattno;
      return column <= 0 && column != SelfItemPointerAttributeNumber && column != TableOidAttributeNumber;
    }
    case T_BoolExpr:
    case T_BooleanTest:
    case T_CaseExpr:
    case T_CaseTestExpr:
    case T_CoalesceExpr:
    case T_Const:
    case T_DistinctExpr:
    case T_FuncExpr:
    case T_List:
    case T_NullTest:
    case T_OpExpr:
    case T_Param:
    case T_RelabelType:
    case T_ScalarArrayOpExpr:
    case T_TargetEntry:
      return check_functions_in_node(node, is_order_dependent_function, nullptr) ||
             expression_tree_walker_impl(node, is_order_dependent_expression, nullptr);
    default:
      return true;
  }
}

}  // namespace

void init_lookahead_rules() { previous_run_hook = std::exchange(ExecutorRun_hook, run_executor); }

bool allows_lookahead(const PlanState& node) {
  const EState& statement = *node.state;
  // Any parameter can run a subplan, and any read of a serializable transaction can fail.
  return statement.es_plannedstmt != nullptr && statement.es_plannedstmt->subplans == NIL &&
         statement.es_epq_active == nullptr && !IsolationIsSerializable() &&
         completes_node(statement.es_plannedstmt->planTree, &statement == unlimited_statement, node.plan);
}

bool is_order_independent(Plan* plan) {
  if (plan == nullptr) return true;
  const auto is_independent = [](List* expressions) {
    return !is_order_dependent_expression(reinterpret_cast<Node*>(expressions), nullptr);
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
      return is_order_independent(castNode(SubqueryScan, plan)->subplan);
    case T_NestLoop:
      // The inner plan starts again for each row.
      return (IsA(innerPlan(plan), IndexScan) || IsA(innerPlan(plan), IndexOnlyScan)) &&
             is_independent(castNode(NestLoop, plan)->join.joinqual) &&
             is_order_independent(innerPlan(plan)) && is_order_independent(outerPlan(plan));
    case T_Limit:
      return castNode(Limit, plan)->limitOption == LIMIT_OPTION_COUNT &&
             is_order_independent(outerPlan(plan));
    case T_Result:
      return is_order_independent(outerPlan(plan));
    default:
      return false;
  }
}

}  // namespace baton::compute
