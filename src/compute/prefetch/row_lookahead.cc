// Nested loops and insertions that keep missing shared buffers take their input rows in batches, and load the
// index pages of each batch together.

#include <algorithm>
#include <optional>
#include <utility>

#include "common/units.h"
#include "compute/prefetch/lookahead_rules.h"
#include "compute/prefetch/prefetch.h"
// clang-format off
#include "compute/prefetch/btree_lookups.h"
// clang-format on

extern "C" {
#include "executor/executor.h"
#include "lib/ilist.h"
}

namespace baton::compute {
namespace {

constexpr size_t kMinMissCount = 4;
constexpr size_t kMaxBatchBytes = kMiB;

using Rows = std::span<TupleTableSlot*>;

void load_insertion_leaves(const ResultRelInfo& target, Rows rows) {
  for (int index = 0; index < target.ri_NumIndices; ++index) {
    const IndexInfo& definition = *target.ri_IndexRelationInfo[index];
    if (!definition.ii_ReadyForInserts || definition.ii_Predicate != NIL) continue;
    std::span attributes(definition.ii_IndexAttrNumbers,
                         std::min<size_t>(definition.ii_NumIndexKeyAttrs, BtreeLookups::kMaxColumnCount));
    // An expression has no attribute number.
    attributes = {attributes.begin(), std::ranges::find(attributes, InvalidAttrNumber)};
    constexpr std::array<Oid, BtreeLookups::kMaxColumnCount> kColumnTypes = {};
    BtreeLookups lookups(target.ri_IndexRelationDescs[index],
                         std::span(kColumnTypes).first(attributes.size()));
    for (TupleTableSlot* row : rows) lookups.add_row(row, attributes);
    lookups.load_insertion_leaves();
  }
}

int load_leaves_of_copied_rows(ResultRelInfo* target, TupleTableSlot** rows, int row_count) {
  const Rows batch(rows, std::min<size_t>(row_count, get_load_distance(row_count)));
  run_in_temporary_context([&] { load_insertion_leaves(*target, batch); });
  return static_cast<int>(batch.size());
}

struct InnerScan {
  Plan* plan = nullptr;
  Relation index = nullptr;
  Relation table = nullptr;
  std::span<ScanKeyData> conditions;
  std::span<IndexRuntimeKeyInfo> computed_conditions;
};

InnerScan find_inner_scan(PlanState* node) {
  if (IsA(node, MemoizeState)) node = outerPlanState(node);
  if (IsA(node, IndexScanState)) {
    const IndexScanState& scan = *castNode(IndexScanState, node);
    return {node->plan, scan.iss_RelationDesc, scan.ss.ss_currentRelation,
            std::span(scan.iss_ScanKeys, scan.iss_NumScanKeys),
            std::span(scan.iss_RuntimeKeys, scan.iss_NumRuntimeKeys)};
  }
  if (!IsA(node, IndexOnlyScanState)) return {};
  const IndexOnlyScanState& scan = *castNode(IndexOnlyScanState, node);
  return {node->plan, scan.ioss_RelationDesc, nullptr, std::span(scan.ioss_ScanKeys, scan.ioss_NumScanKeys),
          std::span(scan.ioss_RuntimeKeys, scan.ioss_NumRuntimeKeys)};
}

/// Computes the key as the inner scan will. The join sets its parameters again for each row.
std::optional<BtreeLookups::Key> compute_inner_key(PlanState& join, const InnerScan& scan,
                                                   size_t column_count, TupleTableSlot* row) {
  const List* parameters = castNode(NestLoop, join.plan)->nestParams;
  for (int index = 0; index < list_length(parameters); ++index) {
    const NestLoopParam& parameter = *list_nth_node(NestLoopParam, parameters, index);
    ParamExecData& value = join.state->es_param_exec_vals[parameter.paramno];
    value.value = slot_getattr(row, parameter.paramval->varattno, &value.isnull);
  }
  BtreeLookups::Key key = {};
  for (size_t column = 0; column < column_count; ++column) {
    const ScanKeyData& condition = scan.conditions[column];
    const auto computed =
        std::ranges::find(scan.computed_conditions, &condition, &IndexRuntimeKeyInfo::scan_key);
    bool is_null = (condition.sk_flags & SK_ISNULL) != 0;
    key[column] = computed == scan.computed_conditions.end()
                      ? condition.sk_argument
                      : ExecEvalExpr(computed->key_expr, join.ps_ExprContext, &is_null);
    if (is_null) return std::nullopt;
  }
  return key;
}

void prefetch_inner_rows(PlanState& join, Rows rows) {
  const InnerScan scan = find_inner_scan(innerPlanState(&join));
  std::array<Oid, BtreeLookups::kMaxColumnCount> types = {};
  size_t column_count = 0;
  for (; column_count < std::min(scan.conditions.size(), types.size()); ++column_count) {
    const ScanKeyData& condition = scan.conditions[column_count];
    if (std::cmp_not_equal(condition.sk_attno, column_count + 1) ||
        condition.sk_strategy != BTEqualStrategyNumber ||
        (condition.sk_flags & (SK_ROW_HEADER | SK_SEARCHARRAY | SK_SEARCHNULL)) != 0)
      break;
    types[column_count] = condition.sk_subtype;
  }
  BtreeLookups lookups(scan.index, std::span(types).first(column_count));
  for (TupleTableSlot* row : rows) {
    if (const auto key = compute_inner_key(join, scan, column_count, row)) lookups.add_key(*key);
  }
  lookups.prefetch_matches(scan.table);
}

bool can_look_ahead(PlanState& node) {
  if (!allows_lookahead(node)) return false;
  if (IsA(&node, NestLoopState)) {
    Plan* inner_plan = find_inner_scan(innerPlanState(&node)).plan;
    return inner_plan != nullptr && is_order_independent(inner_plan) &&
           is_order_independent(outerPlan(node.plan));
  }
  const ModifyTableState& change = *castNode(ModifyTableState, &node);
  return change.operation == CMD_INSERT && change.resultRelInfo->ri_NumIndices > 0 &&
         change.resultRelInfo->ri_projectNew == nullptr && is_order_independent(outerPlan(node.plan));
}

/// The state of a node that has missed shared buffers. It lives in its statement's memory.
struct Lookahead {
  dlist_node link;
  MemoryContextCallback removal;
  PlanState* node;
  size_t miss_count;
  /// The input's own function, once take_row has replaced it.
  ExecProcNodeMtd compute_row;
  MemoryContext row_context;
  std::array<TupleTableSlot*, kMaxPrefetchDistance> rows;
  size_t row_count;
  size_t taken_count;
  size_t total_row_count;
  bool has_input_ended;
  int64 read_block_count;
};

dlist_head lookaheads = DLIST_STATIC_INIT(lookaheads);

Lookahead* find_lookahead(const PlanState* input) {
  for (dlist_node* link = lookaheads.head.next; link != &lookaheads.head; link = link->next) {
    auto* lookahead = reinterpret_cast<Lookahead*>(link);
    if (outerPlanState(lookahead->node) == input) return lookahead;
  }
  return nullptr;
}

void compute_batch(Lookahead& lookahead) {
  PlanState& node = *lookahead.node;
  std::ranges::for_each(Rows(lookahead.rows).first(lookahead.row_count), ExecClearTuple);
  lookahead.row_count = lookahead.taken_count = 0;
  const size_t max_bytes = MemoryContextMemAllocated(lookahead.row_context, false) + kMaxBatchBytes;
  do {
    TupleTableSlot* row = lookahead.compute_row(outerPlanState(&node));
    lookahead.has_input_ended = TupIsNull(row);
    if (lookahead.has_input_ended) break;
    TupleTableSlot*& copy = lookahead.rows[lookahead.row_count++];
    if (copy == nullptr) {
      MemoryContext previous_context = MemoryContextSwitchTo(lookahead.row_context);
      // The node's expressions are compiled for the input's type of slot.
      copy = ExecInitExtraTupleSlot(node.state, row->tts_tupleDescriptor, row->tts_ops);
      MemoryContextSwitchTo(previous_context);
    }
    ExecMaterializeSlot(ExecCopySlot(copy, row));
  } while (lookahead.row_count < get_load_distance(kMinMissCount + lookahead.total_row_count) &&
           MemoryContextMemAllocated(lookahead.row_context, false) < max_bytes);
  lookahead.total_row_count += lookahead.row_count;

  const Rows rows = Rows(lookahead.rows).first(lookahead.row_count);
  run_in_temporary_context([&] {
    IsA(&node, NestLoopState)
        ? prefetch_inner_rows(node, rows)
        : load_insertion_leaves(*castNode(ModifyTableState, &node)->resultRelInfo, rows);
  });
}

/// The node consumes all rows and the end before any rescan, so a rescan finds no batch.
TupleTableSlot* take_row(PlanState* input) {
  Lookahead& lookahead = *find_lookahead(input);
  if (lookahead.taken_count == lookahead.row_count && !lookahead.has_input_ended) {
    if (!HaveReadBlocksSince(&lookahead.read_block_count)) {
      TupleTableSlot* row = lookahead.compute_row(input);
      // The input's own reads are no reason for a batch.
      lookahead.read_block_count = pgBufferUsage.shared_blks_read;
      return row;
    }
    compute_batch(lookahead);
  }
  if (lookahead.taken_count < lookahead.row_count) return lookahead.rows[lookahead.taken_count++];
  lookahead.has_input_ended = false;
  return nullptr;
}

void handle_miss(PlanState* node) {
  PlanState* input = outerPlanState(node);
  MemoryContext statement_context = node->state->es_query_cxt;
  Lookahead* lookahead = find_lookahead(input);
  if (lookahead == nullptr) {
    lookahead = static_cast<Lookahead*>(MemoryContextAllocZero(statement_context, sizeof(Lookahead)));
    lookahead->node = node;
    lookahead->removal = {.func = [](void* link) { dlist_delete(static_cast<dlist_node*>(link)); },
                          .arg = lookahead};
    MemoryContextRegisterResetCallback(statement_context, &lookahead->removal);
    dlist_push_head(&lookaheads, &lookahead->link);
  }
  if (++lookahead->miss_count != kMinMissCount || !can_look_ahead(*node)) return;
  lookahead->row_context =
      AllocSetContextCreate(statement_context, "baton lookahead", ALLOCSET_DEFAULT_SIZES);
  lookahead->compute_row = std::exchange(input->ExecProcNode, take_row);
}

}  // namespace

void init_row_lookahead() {
  init_lookahead_rules();
  input_row_hook = handle_miss;
  copied_rows_hook = load_leaves_of_copied_rows;
}

}  // namespace baton::compute
