#include <algorithm>
#include <array>
#include <bitset>

#include "compute/session/single_row_plans.h"

extern "C" {
#include "access/htup_details.h"
#include "access/stratnum.h"
#include "access/transam.h"
#include "catalog/pg_class_d.h"
#include "catalog/pg_index.h"
#include "catalog/pg_proc_d.h"
#include "nodes/nodeFuncs.h"
#include "nodes/pathnodes.h"
#include "optimizer/optimizer.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace baton::compute::session {
namespace {

/// In the order in which the planner folds them.
std::array<Node*, 5> list_expressions(const Query& query) {
  return {reinterpret_cast<Node*>(query.targetList), reinterpret_cast<Node*>(query.returningList),
          reinterpret_cast<Node*>(query.jointree), query.limitOffset, query.limitCount};
}

bool is_user_defined(Oid function_id, void* /*context*/) { return function_id >= FirstGenbkiObjectId; }

bool is_mutable(Oid function_id, void* /*context*/) {
  return func_volatile(function_id) != PROVOLATILE_IMMUTABLE;
}

bool has_unlisted_expression(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  switch (nodeTag(node)) {
    case T_BoolExpr: {
      // A constant operand ends the folding, and so hides the errors of the later ones.
      const List* operands = castNode(BoolExpr, node)->args;
      for (int index = 0; index < list_length(operands); ++index) {
        if (!contain_var_clause(static_cast<Node*>(list_nth(operands, index)))) return true;
      }
      break;
    }
    case T_Const:
    case T_FromExpr:
    case T_FuncExpr:
    case T_JoinExpr:
    case T_List:
    case T_NextValueExpr:
    case T_NullTest:
    case T_OpExpr:
    case T_Param:
    case T_RangeTblRef:
    case T_RelabelType:
    case T_SQLValueFunction:
    case T_TargetEntry:
    case T_Var:
      break;
    default:
      return true;
  }
  return check_functions_in_node(node, is_user_defined, nullptr) ||
         expression_tree_walker_impl(node, has_unlisted_expression, nullptr);
}

/// Adds the number of nodes whose value is known only at run time to `*count`.
bool count_variable_nodes(Node* node, void* count) {
  if (node == nullptr) return false;
  if (IsA(node, Var) || IsA(node, NextValueExpr) || check_functions_in_node(node, is_mutable, nullptr))
    ++*static_cast<int*>(count);
  return expression_tree_walker_impl(node, count_variable_nodes, count);
}

bool is_unique_lookup(Oid index_id, const List* conditions) {
  HeapTuple tuple = SearchSysCache1(INDEXRELID, ObjectIdGetDatum(index_id));
  if (!HeapTupleIsValid(tuple)) return false;
  const auto* form = reinterpret_cast<Form_pg_index>(GETSTRUCT(tuple));
  // The relation cache can hold a session's own values in a predicate or an expression.
  const bool is_unique = form->indisunique && heap_attisnull(tuple, Anum_pg_index_indpred, nullptr) &&
                         heap_attisnull(tuple, Anum_pg_index_indexprs, nullptr);
  const size_t key_count = form->indnkeyatts;
  ReleaseSysCache(tuple);

  std::bitset<INDEX_MAX_KEYS + 1> compared_columns;
  for (int index = 0; index < list_length(conditions); ++index) {
    if (!IsA(list_nth(conditions, index), OpExpr)) return false;
    const OpExpr* condition = list_nth_node(OpExpr, conditions, index);
    const AttrNumber column = linitial_node(Var, condition->args)->varattno;
    const Oid family_id = get_opclass_family(get_index_column_opclass(index_id, column));
    if (get_op_opfamily_strategy(condition->opno, family_id) == BTEqualStrategyNumber)
      compared_columns[column] = true;
  }
  return is_unique && compared_columns.count() == key_count;
}

bool is_single_row_node(const Plan* node) {
  if (node == nullptr) return true;
  switch (nodeTag(node)) {
    case T_IndexOnlyScan:
      return is_unique_lookup(castNode(IndexOnlyScan, node)->indexid,
                              castNode(IndexOnlyScan, node)->indexqual);
    case T_IndexScan:
      return is_unique_lookup(castNode(IndexScan, node)->indexid, castNode(IndexScan, node)->indexqual);
    case T_Limit:
    case T_LockRows:
    case T_ModifyTable:
    case T_NestLoop:
    case T_Result:
    case T_Sort:
      return is_single_row_node(node->lefttree) && is_single_row_node(node->righttree);
    default:
      return false;
  }
}

}  // namespace

bool is_simple_query(const Query& query) {
  if (query.commandType == CMD_MERGE || query.hasRowSecurity || query.cteList != NIL ||
      query.onConflict != nullptr || query.havingQual != nullptr || query.windowClause != NIL ||
      query.withCheckOptions != NIL) {
    return false;
  }
  for (int index = 0; index < list_length(query.rtable); ++index) {
    const RTEKind kind = list_nth_node(RangeTblEntry, query.rtable, index)->rtekind;
    if (kind != RTE_RELATION && kind != RTE_JOIN) return false;
    // A wrapper's planning can contact its server.
    if (list_nth_node(RangeTblEntry, query.rtable, index)->relkind == RELKIND_FOREIGN_TABLE) return false;
  }
  // The planner also evaluates stable functions in these clauses, for its estimates.
  if (std::ranges::any_of(
          std::array{reinterpret_cast<Node*>(query.jointree), query.limitOffset, query.limitCount},
          contain_mutable_functions))
    return false;
  return std::ranges::none_of(list_expressions(query),
                              [](Node* node) { return has_unlisted_expression(node, nullptr); });
}

bool is_single_row_plan(const PlannedStmt& plan) {
  return plan.subplans == NIL && is_single_row_node(plan.planTree);
}

bool check_constant_folding(Query& query, ParamListInfo parameters) {
  PlannerGlobal global = {.type = T_PlannerGlobal, .boundParams = parameters};
  PlannerInfo root = {.type = T_PlannerInfo, .parse = &query, .glob = &global};
  int initial_count = 0;
  int folded_count = 0;
  for (Node* expression : list_expressions(query)) {
    count_variable_nodes(expression, &initial_count);
    count_variable_nodes(eval_const_expressions(&root, expression), &folded_count);
  }
  return folded_count == initial_count;
}

}  // namespace baton::compute::session
