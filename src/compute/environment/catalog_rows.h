#pragma once

#include <array>
#include <span>

#include "compute/postgres_api.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/transam.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"
}

// Reads rows of system catalogs without filling the backend's catalog caches.

namespace baton::compute {

struct Row {
  HeapTuple tuple;
  TupleDesc descriptor;

  /// Returns 0 for NULL.
  [[nodiscard]] Datum get_value(int column) const {
    bool is_null = false;
    const Datum value = heap_getattr(tuple, column, descriptor, &is_null);
    return is_null ? 0 : value;
  }
  [[nodiscard]] Oid get_oid(int column) const { return DatumGetObjectId(get_value(column)); }
  /// `column` must be an oidvector that is not NULL.
  [[nodiscard]] std::span<const Oid> get_oids(int column) const {
    const auto* oids = reinterpret_cast<const oidvector*>(DatumGetPointer(get_value(column)));
    return {&oids->values[0], static_cast<size_t>(oids->dim1)};
  }
  /// Returns an empty string for NULL.
  [[nodiscard]] const char* get_text(int column) const {
    const Datum value = get_value(column);
    return value == 0 ? "" : TextDatumGetCString(value);
  }
};

inline ScanKeyData match_oid(AttrNumber column, Oid oid) {
  ScanKeyData key;
  ScanKeyInit(&key, column, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(oid));
  return key;
}

inline ScanKeyData match_oids_above(AttrNumber column, Oid oid) {
  ScanKeyData key;
  ScanKeyInit(&key, column, BTGreaterStrategyNumber, F_OIDGT, ObjectIdGetDatum(oid));
  return key;
}

/// InvalidOid matches every object that is not part of the template.
inline ScanKeyData match_object(AttrNumber column, Oid oid = InvalidOid) {
  return oid == InvalidOid ? match_oids_above(column, FirstNormalObjectId - 1) : match_oid(column, oid);
}

template <size_t kKeyCount = 0, class Visitor>
void visit_rows(Oid catalog_id, Oid index_id, std::array<ScanKeyData, kKeyCount> keys, Visitor visit_row,
                size_t max_row_count = SIZE_MAX) {
  Relation catalog = table_open(catalog_id, AccessShareLock);
  SysScanDesc scan =
      systable_beginscan(catalog, index_id, index_id != InvalidOid, nullptr, kKeyCount, keys.data());
  for (size_t row_count = 0; row_count < max_row_count; ++row_count) {
    HeapTuple tuple = systable_getnext(scan);
    if (tuple == nullptr) break;
    visit_row(Row{tuple, RelationGetDescr(catalog)});
  }
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
}

}  // namespace baton::compute
