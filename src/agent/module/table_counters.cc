// Exports and imports the cumulative statistics on which autovacuum bases its decisions. They live in a
// compute's shared memory, so the agent carries them from term to term (see saved_state.h).
// ereport may unwind every frame in this file: none has an object with a destructor.

#include <cstdint>
#include <cstring>

extern "C" {
#include <postgres.h>
// These need the declarations above.
#include <fmgr.h>
#include <lib/stringinfo.h>
#include <miscadmin.h>
#include <utils/pgstat_internal.h>
#include <utils/syscache.h>
#include <varatt.h>

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(export_counters);
PG_FUNCTION_INFO_V1(import_counters);
}

namespace {

constexpr uint32_t kFormatVersion = 1;

/// The stored value is kFormatVersion followed by these.
struct TableCounters {
  Oid database;
  Oid relation;
  int64_t live_tuple_count;
  int64_t dead_tuple_count;
  int64_t modification_count;
  int64_t insertion_count;
};

TableCounters read_counters(const PgStatShared_HashEntry* entry) {
  auto* shared = static_cast<PgStatShared_Relation*>(dsa_get_address(pgStatLocal.dsa, entry->body));
  LWLockAcquire(&shared->header.lock, LW_SHARED);
  const TableCounters counters{entry->key.dboid,
                               entry->key.objoid,
                               shared->stats.live_tuples,
                               shared->stats.dead_tuples,
                               shared->stats.mod_since_analyze,
                               shared->stats.ins_since_vacuum};
  LWLockRelease(&shared->header.lock);
  return counters;
}

void add_counters(const TableCounters& counters) {
  // Autovacuum skips a database that has no entry.
  pgstat_unlock_entry(
      pgstat_get_entry_ref_locked(PGSTAT_KIND_DATABASE, counters.database, InvalidOid, false));
  PgStat_EntryRef* entry =
      pgstat_get_entry_ref_locked(PGSTAT_KIND_RELATION, counters.database, counters.relation, false);
  PgStat_StatTabEntry& statistics = reinterpret_cast<PgStatShared_Relation*>(entry->shared_stats)->stats;
  statistics.live_tuples += counters.live_tuple_count;
  statistics.dead_tuples += counters.dead_tuple_count;
  statistics.mod_since_analyze += counters.modification_count;
  statistics.ins_since_vacuum += counters.insertion_count;
  pgstat_unlock_entry(entry);
}

}  // namespace

/// export_counters(excluded_table oid, excluded_toast_table oid) returns bytea
Datum export_counters(PG_FUNCTION_ARGS) {
  StringInfoData output;
  initStringInfo(&output);
  appendStringInfoSpaces(&output, VARHDRSZ);
  appendBinaryStringInfo(&output, &kFormatVersion, sizeof(kFormatVersion));

  dshash_seq_status scan;
  dshash_seq_init(&scan, pgStatLocal.shared_hash, false);
  while (const auto* entry = static_cast<const PgStatShared_HashEntry*>(dshash_seq_next(&scan))) {
    const bool is_excluded = entry->key.dboid == MyDatabaseId &&
                             (entry->key.objoid == PG_GETARG_OID(0) || entry->key.objoid == PG_GETARG_OID(1));
    if (entry->dropped || entry->key.kind != PGSTAT_KIND_RELATION || is_excluded) continue;
    const TableCounters counters = read_counters(entry);
    if ((counters.live_tuple_count | counters.dead_tuple_count | counters.modification_count |
         counters.insertion_count) != 0) {
      appendBinaryStringInfo(&output, &counters, sizeof(counters));
    }
  }
  dshash_seq_term(&scan);
  SET_VARSIZE(output.data, output.len);
  PG_RETURN_BYTEA_P(output.data);
}

/// import_counters(counters bytea) returns void. Ignores a value in another format.
Datum import_counters(PG_FUNCTION_ARGS) {
  const bytea* input = PG_GETARG_BYTEA_PP(0);
  const char* data = VARDATA_ANY(input);
  const size_t size_bytes = VARSIZE_ANY_EXHDR(input);
  if (size_bytes < sizeof(kFormatVersion) ||
      std::memcmp(data, &kFormatVersion, sizeof(kFormatVersion)) != 0) {
    PG_RETURN_VOID();
  }
  for (size_t offset = sizeof(kFormatVersion); offset + sizeof(TableCounters) <= size_bytes;
       offset += sizeof(TableCounters)) {
    TableCounters counters;
    std::memcpy(&counters, data + offset, sizeof(counters));
    if (counters.database == InvalidOid ||
        SearchSysCacheExists1(DATABASEOID, ObjectIdGetDatum(counters.database))) {
      add_counters(counters);
    }
  }
  PG_RETURN_VOID();
}
