#include "compute/sql/token_table.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <string_view>
#include <utility>

#include "compute/storage/write_purpose.h"

extern "C" {
#include "access/genam.h"
#include "access/heapam.h"
#include "access/table.h"
#include "access/xact.h"
#include "catalog/indexing.h"
#include "catalog/namespace.h"
#include "common/string.h"
#include "mb/pg_wchar.h"
#include "storage/bufmgr.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/lsyscache.h"
#include "utils/rel.h"
#include "utils/snapmgr.h"
#include "utils/timestamp.h"
}

namespace baton::compute {
namespace {

enum Column : AttrNumber { kTokenColumn = 1, kIsCommittedColumn, kResolvedAtColumn };

ItemPointerData insert_row(Relation table, text* token, bool is_committed,
                           TimestampTz resolution_time = GetCurrentTimestamp()) {
  Datum values[] = {PointerGetDatum(token), BoolGetDatum(is_committed), TimestampTzGetDatum(resolution_time)};
  bool is_null[lengthof(values)] = {};
  HeapTuple row = heap_form_tuple(RelationGetDescr(table), values, is_null);
  // A client must be able to resolve an outcome, and to tag a deletion.
  override_write_purpose(is_committed ? WritePurpose::kTransactionTag : WritePurpose::kOutcome);
  CatalogTupleInsert(table, row);
  override_write_purpose(std::nullopt);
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

Datum get_column(Relation table, HeapTuple row, Column column) {
  bool is_null = false;
  return heap_getattr(row, column, RelationGetDescr(table), &is_null);
}

// A purged token that had committed leaves a fingerprint. Fingerprint rows have `resolved_at` infinity, and
// their `token` is kFingerprintPrefix followed by fingerprints in descending order. The rows' ranges are
// disjoint, so the primary key finds the only row that can hold a given fingerprint.

/// 60 bits of the token's SHA-256 hash, as characters that are valid in every encoding.
using Fingerprint = std::array<char, 10>;
constexpr char kFingerprintPrefix = '\1';
constexpr size_t kMaxFingerprintsPerRow = 32;
constexpr size_t kMaxBatchFingerprintCount = 100'000;

Fingerprint make_fingerprint(const text* token) {
  const bytea* hash = DatumGetByteaPP(DirectFunctionCall1(sha256_bytea, PointerGetDatum(token)));
  Fingerprint fingerprint;
  for (size_t index = 0; index < fingerprint.size(); ++index)
    fingerprint[index] = static_cast<char>('0' + (VARDATA_ANY(hash)[index] & 63));
  pfree(const_cast<bytea*>(hash));
  return fingerprint;
}

text* encode_fingerprints(std::span<const Fingerprint> ascending_fingerprints) {
  std::array<char, 1 + kMaxFingerprintsPerRow * sizeof(Fingerprint)> buffer = {kFingerprintPrefix};
  char* end = &buffer[1];
  for (size_t index = ascending_fingerprints.size(); index > 0; --index)
    end = std::ranges::copy(ascending_fingerprints[index - 1], end).out;
  return cstring_to_text_with_len(buffer.data(), static_cast<int>(end - buffer.data()));
}

struct FingerprintRow {
  ItemPointerData id = {};
  /// 0 if there is no such row.
  size_t count = 0;
  std::array<Fingerprint, kMaxFingerprintsPerRow> descending_fingerprints = {};
};

FingerprintRow decode_fingerprints(const text* token) {
  FingerprintRow row;
  row.count = std::min((VARSIZE_ANY_EXHDR(token) - 1) / sizeof(Fingerprint), kMaxFingerprintsPerRow);
  std::memcpy(row.descending_fingerprints.data(), VARDATA_ANY(token) + 1, row.count * sizeof(Fingerprint));
  return row;
}

/// Returns the first row whose greatest fingerprint is at least `fingerprint`.
FingerprintRow find_fingerprint_row(Relation table, const Fingerprint& fingerprint) {
  text* lower_bound = encode_fingerprints({&fingerprint, 1});
  constexpr char kNextPrefix = kFingerprintPrefix + 1;
  text* upper_bound = cstring_to_text_with_len(&kNextPrefix, 1);
  ScanKeyData keys[2];
  ScanKeyInit(&keys[0], kTokenColumn, BTGreaterEqualStrategyNumber, F_TEXT_GE, PointerGetDatum(lower_bound));
  ScanKeyInit(&keys[1], kTokenColumn, BTLessStrategyNumber, F_TEXT_LT, PointerGetDatum(upper_bound));
  // Unlike SnapshotSelf, this sees exactly one version of a row that another purge replaces.
  Snapshot snapshot = RegisterSnapshot(GetLatestSnapshot());
  Relation index = index_open(RelationGetPrimaryKeyIndex(table), AccessShareLock);
  SysScanDesc scan = systable_beginscan_ordered(table, index, snapshot, lengthof(keys), keys);
  FingerprintRow result;
  while (HeapTuple row = systable_getnext_ordered(scan, ForwardScanDirection)) {
    if (!TIMESTAMP_IS_NOEND(DatumGetTimestampTz(get_column(table, row, kResolvedAtColumn)))) continue;
    result = decode_fingerprints(DatumGetTextPP(get_column(table, row, kTokenColumn)));
    result.id = row->t_self;
    break;
  }
  systable_endscan_ordered(scan);
  index_close(index, AccessShareLock);
  UnregisterSnapshot(snapshot);
  pfree(lower_bound);
  pfree(upper_bound);
  return result;
}

/// Merges `fingerprints` into the rows, and splits those that become too long.
void store_fingerprints(Relation table, std::span<Fingerprint> fingerprints) {
  std::ranges::sort(fingerprints);
  auto* merged = palloc_array(Fingerprint, fingerprints.size() + kMaxFingerprintsPerRow);
  while (!fingerprints.empty()) {
    const FingerprintRow row = find_fingerprint_row(table, fingerprints.front());
    const auto stored = std::span(row.descending_fingerprints).first(row.count);
    const auto added_end =
        stored.empty() ? fingerprints.end() : std::ranges::upper_bound(fingerprints, stored.front());
    Fingerprint* merged_end =
        std::merge(fingerprints.begin(), added_end, stored.rbegin(), stored.rend(), merged);
    std::span rest(merged, std::unique(merged, merged_end));
    if (!stored.empty()) CatalogTupleDelete(table, const_cast<ItemPointer>(&row.id));
    for (size_t row_count = (rest.size() - 1) / kMaxFingerprintsPerRow + 1; row_count > 0; --row_count) {
      const size_t count = rest.size() / row_count;
      text* token = encode_fingerprints(rest.first(count));
      insert_row(table, token, /*is_committed=*/false, DT_NOEND);
      pfree(token);
      rest = rest.subspan(count);
    }
    fingerprints = {added_end, fingerprints.end()};
  }
  pfree(merged);
  CommandCounterIncrement();
}

bool has_fingerprint(Relation table, const text* token) {
  const Fingerprint fingerprint = make_fingerprint(token);
  const FingerprintRow row = find_fingerprint_row(table, fingerprint);
  return std::ranges::count(std::span(row.descending_fingerprints).first(row.count), fingerprint) > 0;
}

/// Returns `token` itself if it has no equivalent in `target_encoding`.
text* convert_token(text* token, int source_encoding, int target_encoding) {
  const Oid function_id = FindDefaultConversionProc(source_encoding, target_encoding);
  if (!OidIsValid(function_id)) return token;
  std::array<unsigned char, kMaxTokenBytes * MAX_CONVERSION_GROWTH * MAX_CONVERSION_GROWTH + 1> output;
  const int size_bytes = VARSIZE_ANY_EXHDR(token);
  const int converted_bytes = pg_do_encoding_conversion_buf(
      function_id, source_encoding, target_encoding, reinterpret_cast<unsigned char*>(VARDATA_ANY(token)),
      size_bytes, output.data(), output.size(), /*noError=*/true);
  return converted_bytes == size_bytes ? cstring_to_text(reinterpret_cast<char*>(output.data())) : token;
}

/// A fingerprint is that of the token's bytes in the database that purged it, which a dump may have left.
bool has_fingerprint_in_any_encoding(Relation table, text* token) {
  if (has_fingerprint(table, token)) return true;
  if (pg_is_ascii(text_to_cstring(token))) return false;
  text* unicode_token = convert_token(token, GetDatabaseEncoding(), PG_UTF8);
  for (int encoding = 0; encoding < _PG_LAST_ENCODING_; ++encoding) {
    if (has_fingerprint(table, convert_token(unicode_token, PG_UTF8, encoding))) return true;
  }
  return false;
}

Outcome find_row(Relation table, text* token) {
  ScanKeyData key;
  ScanKeyInit(&key, kTokenColumn, BTEqualStrategyNumber, F_TEXTEQ, PointerGetDatum(token));
  SysScanDesc scan =
      systable_beginscan(table, RelationGetPrimaryKeyIndex(table), true, SnapshotSelf, 1, &key);
  Outcome outcome = Outcome::kUnresolved;
  if (HeapTuple row = systable_getnext(scan)) {
    const bool is_committed = DatumGetBool(get_column(table, row, kIsCommittedColumn));
    outcome = is_committed ? Outcome::kCommitted : Outcome::kAborted;
  }
  systable_endscan(scan);
  return outcome;
}

// The rows of a source also have `resolved_at` infinity. Their `token` is a prefix and the source's name.

constexpr char kSourcePrefix = '\2';
/// Patch 94 writes such rows.
constexpr char kCompleteSourcePrefix = '\3';

text* make_source_key(char prefix, const char* source_name) {
  return cstring_to_text(psprintf("%c%s", prefix, source_name));
}

bool has_source_row(Relation table, char prefix, const char* source_name) {
  return find_row(table, make_source_key(prefix, source_name)) != Outcome::kUnresolved;
}

struct SourceRow {
  ItemPointerData id = {};
  /// Null if there is no such row.
  const char* name = nullptr;
};

SourceRow find_incomplete_source_row(Relation table) {
  ScanKeyData keys[2];
  ScanKeyInit(&keys[0], kTokenColumn, BTGreaterEqualStrategyNumber, F_TEXT_GE,
              PointerGetDatum(make_source_key(kSourcePrefix, "")));
  ScanKeyInit(&keys[1], kTokenColumn, BTLessStrategyNumber, F_TEXT_LT,
              PointerGetDatum(make_source_key(kSourcePrefix + 1, "")));
  SysScanDesc scan =
      systable_beginscan(table, RelationGetPrimaryKeyIndex(table), true, SnapshotSelf, lengthof(keys), keys);
  SourceRow result;
  while (HeapTuple row = systable_getnext(scan)) {
    if (!TIMESTAMP_IS_NOEND(DatumGetTimestampTz(get_column(table, row, kResolvedAtColumn)))) continue;
    const char* name = TextDatumGetCString(get_column(table, row, kTokenColumn)) + 1;
    if (has_source_row(table, kCompleteSourcePrefix, name)) continue;
    result = {row->t_self, name};
    break;
  }
  systable_endscan(scan);
  return result;
}

}  // namespace

Relation open_token_table(LOCKMODE lock_mode) {
  const Oid table_id = get_relname_relid("tokens", get_namespace_oid("baton", /*missing_ok=*/false));
  Relation table = try_table_open(table_id, lock_mode);
  // This file relies on the table's columns, so it never accepts a table that a user has defined.
  if (table == nullptr || !superuser_arg(table->rd_rel->relowner)) {
    ereport(ERROR, errcode(ERRCODE_UNDEFINED_TABLE),
            errmsg("the extension's table baton.tokens does not exist"));
  }
  return table;
}

bool is_purged_commit(text* token) {
  Relation table = open_token_table();
  const bool is_purged = has_fingerprint_in_any_encoding(table, token);
  table_close(table, NoLock);
  return is_purged;
}

Outcome find_outcome(text* token) {
  Relation table = open_token_table();
  const Outcome outcome = find_row(table, token);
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

bool merge_token_row(Relation table, text* token, bool is_committed, TimestampTz resolution_time) {
  if (TIMESTAMP_IS_NOEND(resolution_time) && *VARDATA_ANY(token) == kFingerprintPrefix) {
    FingerprintRow row = decode_fingerprints(token);
    store_fingerprints(table, std::span(row.descending_fingerprints).first(row.count));
    return true;
  }
  const Outcome outcome = find_outcome(token);
  if (outcome != Outcome::kUnresolved) return is_committed == (outcome == Outcome::kCommitted);
  if (!is_committed && is_purged_commit(token)) return false;
  insert_row(table, token, is_committed, resolution_time);
  return true;
}

int64_t delete_tokens_before(TimestampTz time) {
  Relation table = open_token_table();
  ScanKeyData key;
  ScanKeyInit(&key, kResolvedAtColumn, BTLessStrategyNumber, F_TIMESTAMPTZ_LT, TimestampTzGetDatum(time));
  Snapshot snapshot = RegisterSnapshot(GetLatestSnapshot());
  SysScanDesc scan = systable_beginscan(table, InvalidOid, false, snapshot, 1, &key);
  int64_t row_count = 0;
  auto* fingerprints = palloc_array(Fingerprint, kMaxBatchFingerprintCount);
  size_t fingerprint_count = 0;
  while (HeapTuple row = systable_getnext(scan)) {
    if (DatumGetBool(get_column(table, row, kIsCommittedColumn)))
      fingerprints[fingerprint_count++] =
          make_fingerprint(DatumGetTextPP(get_column(table, row, kTokenColumn)));
    CatalogTupleDelete(table, &row->t_self);
    ++row_count;
    if (fingerprint_count == kMaxBatchFingerprintCount)
      store_fingerprints(table, {fingerprints, std::exchange(fingerprint_count, 0)});
  }
  store_fingerprints(table, {fingerprints, fingerprint_count});
  pfree(fingerprints);
  systable_endscan(scan);
  UnregisterSnapshot(snapshot);
  table_close(table, NoLock);
  return row_count;
}

bool may_have_committed_tokens() {
  Relation table = open_token_table(AccessShareLock);
  SysScanDesc scan = systable_beginscan(table, InvalidOid, false, GetActiveSnapshot(), 0, nullptr);
  HeapTuple row = systable_getnext(scan);
  while (row != nullptr && !DatumGetBool(get_column(table, row, kIsCommittedColumn)) &&
         !TIMESTAMP_IS_NOEND(DatumGetTimestampTz(get_column(table, row, kResolvedAtColumn))))
    row = systable_getnext(scan);
  systable_endscan(scan);
  table_close(table, AccessShareLock);
  return row != nullptr;
}

bool insert_token_source(const char* source_name) {
  // Neither lock outlasts this call, so the workers of a parallel restore do not wait for each other's rows.
  Relation table = open_token_table();
  LockDatabaseObject(RelationRelationId, RelationGetRelid(table), kTokenColumn, ExclusiveLock);
  const bool is_new = !has_source_row(table, kSourcePrefix, source_name) &&
                      !has_source_row(table, kCompleteSourcePrefix, source_name);
  if (is_new)
    freeze_row(table, insert_row(table, make_source_key(kSourcePrefix, source_name), false, DT_NOEND));
  UnlockDatabaseObject(RelationRelationId, RelationGetRelid(table), kTokenColumn, ExclusiveLock);
  table_close(table, RowExclusiveLock);
  return is_new;
}

void mark_transaction_as_tagged() {
  constexpr char kMarkerPrefix = '\4';
  Relation table = open_token_table();
  // With a shared key, concurrent transactions would wait for each other in the unique index.
  text* key = make_source_key(kMarkerPrefix, psprintf("%u", GetTopTransactionId()));
  ItemPointerData row_id = insert_row(table, key, /*is_committed=*/false, DT_NOEND);
  CommandCounterIncrement();
  CatalogTupleDelete(table, &row_id);
  table_close(table, NoLock);
}

const char* find_incomplete_source() {
  Relation table = open_token_table();
  const char* source_name = find_incomplete_source_row(table).name;
  table_close(table, NoLock);
  return source_name;
}

void complete_token_sources() {
  Relation table = open_token_table(ExclusiveLock);
  for (SourceRow row = find_incomplete_source_row(table); row.name != nullptr;
       row = find_incomplete_source_row(table)) {
    if (std::string_view(row.name).starts_with(kSubscriptionSourcePrefix))
      insert_row(table, make_source_key(kCompleteSourcePrefix, row.name), /*is_committed=*/false, DT_NOEND);
    CatalogTupleDelete(table, &row.id);
    CommandCounterIncrement();
  }
  table_close(table, NoLock);
}

}  // namespace baton::compute
