#include "compute/sql/token_table.h"

extern "C" {
#include "access/genam.h"
#include "access/heapam.h"
#include "access/table.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "storage/bufmgr.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/timestamp.h"
}

namespace baton::compute {
namespace {

enum Column : AttrNumber { kTokenColumn = 1, kIsCommittedColumn, kResolvedAtColumn };

Relation open_token_table() {
  const Oid table_id = get_relname_relid("tokens", get_namespace_oid("baton", /*missing_ok=*/false));
  Relation table = try_table_open(table_id, RowExclusiveLock);
  // This file relies on the table's columns, so it never accepts a table that a user has defined.
  if (table == nullptr || !superuser_arg(table->rd_rel->relowner)) {
    ereport(ERROR, errcode(ERRCODE_UNDEFINED_TABLE),
            errmsg("the extension's table baton.tokens does not exist"));
  }
  return table;
}

ItemPointerData insert_row(Relation table, text* token, bool is_committed) {
  Datum values[] = {PointerGetDatum(token), BoolGetDatum(is_committed),
                    TimestampTzGetDatum(GetCurrentTimestamp())};
  bool is_null[lengthof(values)] = {};
  HeapTuple row = heap_form_tuple(RelationGetDescr(table), values, is_null);
  CatalogTupleInsert(table, row);
  const ItemPointerData row_id = row->t_self;
  heap_freetuple(row);
  return row_id;
}

/// Makes a row visible to everyone, independently of the transaction that inserted it. Returns the end
/// of the WAL record.
XLogRecPtr freeze_row(Relation table, ItemPointerData row_id) {
  const Buffer buffer = ReadBuffer(table, ItemPointerGetBlockNumber(&row_id));
  LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE);
  Page page = BufferGetPage(buffer);
  const OffsetNumber offset = ItemPointerGetOffsetNumber(&row_id);
  const auto* header = reinterpret_cast<HeapTupleHeader>(PageGetItem(page, PageGetItemId(page, offset)));
  HeapTupleFreeze freeze = {.xmax = InvalidTransactionId,
                            .t_infomask2 = header->t_infomask2,
                            .t_infomask = static_cast<uint16>(header->t_infomask | HEAP_XMIN_FROZEN),
                            .offset = offset};

  START_CRIT_SECTION();
  heap_freeze_prepared_tuples(buffer, &freeze, 1);
  MarkBufferDirty(buffer);
  log_heap_prune_and_freeze(table, buffer, InvalidTransactionId, /*cleanup_lock=*/false, PRUNE_VACUUM_SCAN,
                            &freeze, 1, nullptr, 0, nullptr, 0, nullptr, 0);
  END_CRIT_SECTION();

  const XLogRecPtr lsn = PageGetLSN(page);
  UnlockReleaseBuffer(buffer);
  return lsn;
}

}  // namespace

Outcome find_outcome(text* token) {
  Relation table = open_token_table();
  ScanKeyData key;
  ScanKeyInit(&key, kTokenColumn, BTEqualStrategyNumber, F_TEXTEQ, PointerGetDatum(token));
  SysScanDesc scan =
      systable_beginscan(table, RelationGetPrimaryKeyIndex(table), true, SnapshotSelf, 1, &key);
  Outcome outcome = Outcome::kUnresolved;
  if (HeapTuple row = systable_getnext(scan)) {
    bool is_null = false;
    const bool is_committed =
        DatumGetBool(heap_getattr(row, kIsCommittedColumn, RelationGetDescr(table), &is_null));
    outcome = is_committed ? Outcome::kCommitted : Outcome::kAborted;
  }
  systable_endscan(scan);
  table_close(table, NoLock);
  return outcome;
}

void insert_committed_token(text* token) {
  Relation table = open_token_table();
  insert_row(table, token, /*is_committed=*/true);
  table_close(table, NoLock);
}

void insert_aborted_token(text* token) {
  Relation table = open_token_table();
  // Freezing comes last, so that a crash cannot leave a visible row without its index entry.
  const ItemPointerData row_id = insert_row(table, token, /*is_committed=*/false);
  HOLD_INTERRUPTS();
  XLogFlush(freeze_row(table, row_id));
  RESUME_INTERRUPTS();
  table_close(table, NoLock);
}

int64_t delete_tokens_before(TimestampTz time) {
  Relation table = open_token_table();
  ScanKeyData key;
  ScanKeyInit(&key, kResolvedAtColumn, BTLessStrategyNumber, F_TIMESTAMPTZ_LT, TimestampTzGetDatum(time));
  Snapshot snapshot = RegisterSnapshot(GetLatestSnapshot());
  SysScanDesc scan = systable_beginscan(table, InvalidOid, false, snapshot, 1, &key);
  int64_t row_count = 0;
  while (HeapTuple row = systable_getnext(scan)) {
    CatalogTupleDelete(table, &row->t_self);
    ++row_count;
  }
  systable_endscan(scan);
  UnregisterSnapshot(snapshot);
  table_close(table, NoLock);
  return row_count;
}

}  // namespace baton::compute
