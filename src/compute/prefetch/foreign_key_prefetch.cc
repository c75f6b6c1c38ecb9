// The referenced rows of the foreign key checks that are about to run.

#include <algorithm>

#include "compute/prefetch/prefetch.h"
// clang-format off
#include "compute/prefetch/btree_lookups.h"
// clang-format on

extern "C" {
#include "access/relation.h"
#include "access/tableam.h"
#include "catalog/pg_constraint.h"
#include "nodes/execnodes.h"
#include "parser/parse_coerce.h"
#include "storage/lmgr.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace baton::compute {
namespace {

constexpr int kMinCheckCount = 4;

/// The referencing columns, in the order of the referenced index.
struct KeyColumns {
  std::array<AttrNumber, BtreeLookups::kMaxColumnCount> attributes;
  std::array<Oid, BtreeLookups::kMaxColumnCount> types;
  size_t count = 0;
};

KeyColumns find_key_columns(Oid constraint_oid, Relation table, Relation index) {
  KeyColumns columns;
  HeapTuple constraint = SearchSysCache1(CONSTROID, ObjectIdGetDatum(constraint_oid));
  if (constraint == nullptr) return columns;
  int key_count = 0;
  std::array<AttrNumber, INDEX_MAX_KEYS> referencing = {};
  std::array<AttrNumber, INDEX_MAX_KEYS> referenced = {};
  std::array<Oid, INDEX_MAX_KEYS> operators = {};
  DeconstructFkConstraintRow(constraint, &key_count, referencing.data(), referenced.data(), operators.data(),
                             nullptr, nullptr, nullptr, nullptr);
  ReleaseSysCache(constraint);
  for (; columns.count < std::min<size_t>(key_count, columns.types.size()); ++columns.count) {
    const auto position =
        std::ranges::find(referenced, index->rd_index->indkey.values[columns.count]) - referenced.begin();
    if (position >= key_count) break;
    Oid index_type = InvalidOid;
    op_input_types(operators[position], &index_type, &columns.types[columns.count]);
    const Oid column_type = TupleDescAttr(RelationGetDescr(table), referencing[position] - 1)->atttypid;
    if (!IsBinaryCoercible(column_type, columns.types[columns.count])) break;
    columns.attributes[columns.count] = referencing[position];
  }
  return columns;
}

void prefetch_referenced_rows(Relation table, const Trigger& trigger, std::span<ItemPointerData> rows) {
  // Each check takes this lock, so that nothing below waits once the first one has run.
  if (!CheckRelationOidLockedByMe(trigger.tgconstrrelid, RowShareLock, true) ||
      !ConditionalLockRelationOid(trigger.tgconstrindid, AccessShareLock))
    return;
  if (Relation index = try_relation_open(trigger.tgconstrindid, NoLock)) {
    const KeyColumns columns = find_key_columns(trigger.tgconstraint, table, index);
    BtreeLookups lookups(index, std::span(columns.types).first(columns.count));
    TupleTableSlot* slot = table_slot_create(table, nullptr);
    for (ItemPointerData& row : rows) {
      if (table_tuple_fetch_row_version(table, &row, SnapshotAny, slot))
        lookups.add_row(slot, std::span(columns.attributes).first(columns.count));
    }
    ExecDropSingleTupleTableSlot(slot);
    Relation referenced_table = relation_open(trigger.tgconstrrelid, NoLock);
    lookups.prefetch_matches(referenced_table);
    relation_close(referenced_table, NoLock);
    relation_close(index, NoLock);
  }
  UnlockRelationOid(trigger.tgconstrindid, AccessShareLock);
}

void prefetch_checks(ResultRelInfo* target, const Oid* trigger_oids, ItemPointerData* rows, int event_count) {
  if (event_count < kMinCheckCount || target->ri_TrigDesc == nullptr ||
      target->ri_RelationDesc->rd_rel->relkind != RELKIND_RELATION)
    return;
  for (const Trigger& trigger : std::span(target->ri_TrigDesc->triggers, target->ri_TrigDesc->numtriggers)) {
    if (trigger.tgfoid != F_RI_FKEY_CHECK_INS && trigger.tgfoid != F_RI_FKEY_CHECK_UPD) continue;
    std::array<ItemPointerData, kMaxPrefetchDistance> checked_rows;
    size_t row_count = 0;
    for (int index = 0; index < event_count && row_count < get_load_distance(event_count); ++index) {
      if (trigger_oids[index] == trigger.tgoid) checked_rows[row_count++] = rows[index];
    }
    if (row_count < kMinCheckCount) continue;
    run_in_temporary_context([&] {
      prefetch_referenced_rows(target->ri_RelationDesc, trigger, {checked_rows.data(), row_count});
    });
  }
}

}  // namespace

void init_foreign_key_prefetch() { trigger_events_hook = prefetch_checks; }

}  // namespace baton::compute
