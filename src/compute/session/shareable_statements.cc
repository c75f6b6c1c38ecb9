#include "compute/session/shareable_statements.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/transam.h"
#include "catalog/pg_class_d.h"
#include "nodes/nodeFuncs.h"
#include "nodes/plannodes.h"
#include "tcop/utility.h"
#include "utils/lsyscache.h"
}

namespace baton::compute::session {
namespace {

/// The planner calls a support function, which can replace the call with any expression.
bool is_unlisted_function(Oid function_id, void* /*context*/) {
  return function_id >= FirstUnpinnedObjectId && get_func_support(function_id) >= FirstUnpinnedObjectId;
}

bool is_listed_range_entry(const RangeTblEntry& entry) {
  switch (entry.rtekind) {
    case RTE_RELATION:
      return entry.relkind == RELKIND_RELATION || entry.relkind == RELKIND_PARTITIONED_TABLE ||
             entry.relkind == RELKIND_VIEW || entry.relkind == RELKIND_MATVIEW ||
             entry.relkind == RELKIND_SEQUENCE;
    case RTE_CTE:
    case RTE_FUNCTION:
    case RTE_JOIN:
    case RTE_NAMEDTUPLESTORE:
    case RTE_RESULT:
    case RTE_SUBQUERY:
    case RTE_VALUES:
      return true;
    default:
      return false;
  }
}

bool is_listed_expression(NodeTag tag) {
  switch (tag) {
    case T_Aggref:
    case T_ArrayCoerceExpr:
    case T_ArrayExpr:
    case T_BoolExpr:
    case T_BooleanTest:
    case T_CaseExpr:
    case T_CaseTestExpr:
    case T_CoalesceExpr:
    case T_CoerceToDomain:
    case T_CoerceViaIO:
    case T_CollateExpr:
    case T_CommonTableExpr:
    case T_Const:
    case T_ConvertRowtypeExpr:
    case T_DistinctExpr:
    case T_FieldSelect:
    case T_FieldStore:
    case T_FromExpr:
    case T_FuncExpr:
    case T_GroupingFunc:
    case T_InferenceElem:
    case T_JoinExpr:
    case T_JsonBehavior:
    case T_JsonConstructorExpr:
    case T_JsonExpr:
    case T_JsonIsPredicate:
    case T_JsonValueExpr:
    case T_List:
    case T_MergeAction:
    case T_MergeSupportFunc:
    case T_MinMaxExpr:
    case T_NamedArgExpr:
    case T_NextValueExpr:
    case T_NullIfExpr:
    case T_NullTest:
    case T_OnConflictExpr:
    case T_OpExpr:
    case T_Param:
    case T_RangeTblFunction:
    case T_RangeTblRef:
    case T_RelabelType:
    case T_RowCompareExpr:
    case T_RowExpr:
    case T_SQLValueFunction:
    case T_ScalarArrayOpExpr:
    case T_SetOperationStmt:
    case T_SubLink:
    case T_SubscriptingRef:
    case T_TargetEntry:
    case T_Var:
    case T_WindowFunc:
    case T_WithCheckOption:
      return true;
    default:
      return false;
  }
}

bool has_unlisted_node(Node* node, void* context) {
  if (node == nullptr) return false;
  if (IsA(node, RangeTblEntry)) return !is_listed_range_entry(*castNode(RangeTblEntry, node));
  if (!IsA(node, Query)) {
    return !is_listed_expression(nodeTag(node)) ||
           check_functions_in_node(node, is_unlisted_function, context) ||
           expression_tree_walker_impl(node, has_unlisted_node, context);
  }
  Node* utility = castNode(Query, node)->utilityStmt;
  if (utility == nullptr)
    return query_tree_walker_impl(castNode(Query, node), has_unlisted_node, context, QTW_EXAMINE_RTES_BEFORE);
  if (IsA(utility, CallStmt))
    return has_unlisted_node(reinterpret_cast<Node*>(castNode(CallStmt, utility)->funcexpr), context);
  // Any other part of a utility statement is analyzed when it runs.
  return has_unlisted_node(reinterpret_cast<Node*>(UtilityContainsQuery(utility)), context);
}

}  // namespace

bool are_queries_shareable(List* queries) {
  return !has_unlisted_node(reinterpret_cast<Node*>(queries), nullptr);
}

bool are_plans_shareable(const List* plans) {
  for (int plan_index = 0; plan_index < list_length(plans); ++plan_index) {
    const List* entries = list_nth_node(PlannedStmt, plans, plan_index)->rtable;
    for (int index = 0; index < list_length(entries); ++index) {
      if (!is_listed_range_entry(*list_nth_node(RangeTblEntry, entries, index))) return false;
    }
  }
  return true;
}

}  // namespace baton::compute::session
