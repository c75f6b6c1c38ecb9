#include "compute/environment/catalog_scan.h"

#include "compute/postgres_api.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "access/table.h"
#include "access/transam.h"
#include "catalog/pg_attrdef.h"
#include "catalog/pg_attribute.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_constraint.h"
#include "catalog/pg_database.h"
#include "catalog/pg_db_role_setting.h"
#include "catalog/pg_depend.h"
#include "catalog/pg_extension.h"
#include "catalog/pg_index.h"
#include "catalog/pg_partitioned_table.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_range.h"
#include "catalog/pg_ts_dict.h"
#include "catalog/pg_type.h"
#include "commands/defrem.h"
#include "utils/array.h"
#include "utils/builtins.h"
#include "utils/fmgroids.h"
#include "utils/rel.h"
}

namespace baton::compute {
namespace {

using environment::add_locale;
using environment::Resources;
using proto::Requirement;

/// The options of the bundled dictionary templates that name a file, with its extension.
constexpr std::pair<const char*, const char*> kDictionaryFileOptions[] = {{"afffile", "affix"},
                                                                          {"dictfile", "dict"},
                                                                          {"rules", "rules"},
                                                                          {"stopwords", "stop"},
                                                                          {"synonyms", "syn"}};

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
  /// Returns an empty string for NULL.
  [[nodiscard]] const char* get_text(int column) const {
    const Datum value = get_value(column);
    return value == 0 ? "" : TextDatumGetCString(value);
  }
};

ScanKeyData match_oid(AttrNumber column, Oid oid) {
  ScanKeyData key;
  ScanKeyInit(&key, column, BTEqualStrategyNumber, F_OIDEQ, ObjectIdGetDatum(oid));
  return key;
}

ScanKeyData match_oids_above(AttrNumber column, Oid oid) {
  ScanKeyData key;
  ScanKeyInit(&key, column, BTGreaterStrategyNumber, F_OIDGT, ObjectIdGetDatum(oid));
  return key;
}

/// InvalidOid matches every object that is not part of the template.
ScanKeyData match_object(AttrNumber column, Oid oid = InvalidOid) {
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

void add_resource(environment::Kind kind, const char* name, Resources& resources) {
  resources.insert({kind, name});
}

/// A database needs `collate` to exist, and uses `ctype` for text search, whatever its provider is.
void add_locales(Datum provider, const char* collate, const char* ctype, const char* locale,
                 Resources& resources) {
  const bool is_libc = DatumGetChar(provider) == COLLPROVIDER_LIBC;
  add_locale(is_libc ? Requirement::LOCALE_COLLATE : Requirement::LOCALE, collate, resources);
  add_locale(Requirement::LOCALE_CTYPE, ctype, resources);
  if (DatumGetChar(provider) == COLLPROVIDER_ICU) add_resource(Requirement::ICU_LOCALE, locale, resources);
}

void add_collation(Oid collation, Resources& resources) {
  if (collation == InvalidOid || collation == DEFAULT_COLLATION_OID || collation == C_COLLATION_OID) return;
  visit_rows(CollationRelationId, CollationOidIndexId,
             std::array{match_oid(Anum_pg_collation_oid, collation)}, [&](Row row) {
               add_locales(row.get_value(Anum_pg_collation_collprovider),
                           row.get_text(Anum_pg_collation_collcollate),
                           row.get_text(Anum_pg_collation_collctype),
                           row.get_text(Anum_pg_collation_colllocale), resources);
             });
}

/// Returns the lowest oid above `previous` of a collation that an object depends on, or InvalidOid.
Oid find_next_used_collation(Oid previous) {
  Oid collation = InvalidOid;
  visit_rows(
      DependRelationId, DependReferenceIndexId,
      std::array{match_oid(Anum_pg_depend_refclassid, CollationRelationId),
                 match_oids_above(Anum_pg_depend_refobjid, previous)},
      [&](Row row) { collation = row.get_oid(Anum_pg_depend_refobjid); }, /*max_row_count=*/1);
  return collation;
}

void add_dictionary_files(const List* options, bool is_built_in, Resources& resources) {
  const auto find_option = [&](const char* name) -> const char* {
    for (int index = 0; index < list_length(options); ++index) {
      auto* option = static_cast<DefElem*>(list_nth(options, index));
      if (strcmp(option->defname, name) == 0) return defGetString(option);
    }
    return nullptr;
  };
  // Unless it was altered, a built-in dictionary uses the release's stop words for its language.
  const char* default_name = is_built_in ? find_option("language") : nullptr;
  // Only a thesaurus has a subdictionary.
  const bool is_thesaurus = find_option("dictionary") != nullptr;
  for (const auto& [option_name, extension] : kDictionaryFileOptions) {
    const char* name = find_option(option_name);
    if (name == nullptr || (default_name != nullptr && strcmp(name, default_name) == 0)) continue;
    add_resource(Requirement::TEXT_SEARCH_FILE, psprintf("%s.%s", name, is_thesaurus ? "ths" : extension),
                 resources);
  }
}

void add_stored_settings(Datum settings, Resources& resources) {
  List* names = NIL;
  List* values = NIL;
  if (settings != 0) TransformGUCArray(DatumGetArrayTypeP(settings), &names, &values);
  for (int index = 0; index < list_length(names); ++index) {
    environment::add_setting_resources(static_cast<const char*>(list_nth(names, index)),
                                       static_cast<const char*>(list_nth(values, index)), resources);
  }
  std::erase_if(resources, [](const auto& resource) {
    return resource.kind == Requirement::LIBRARY && resource.name.starts_with('/');
  });
}

/// A path outside the installation may lead into the data directory, which no other compute has. Baton's own
/// libraries are part of every installation.
void scan_functions(Oid function, Resources& resources) {
  visit_rows(ProcedureRelationId, ProcedureOidIndexId, std::array{match_object(Anum_pg_proc_oid, function)},
             [&](Row row) {
               const char* name = row.get_text(Anum_pg_proc_probin);
               if (name[0] != '\0' && strchr(name, '/') == nullptr) name = psprintf("$libdir/%s", name);
               const std::string_view path = name;
               if (path.starts_with("$libdir/") && !path.starts_with("$libdir/baton"))
                 add_resource(Requirement::LIBRARY, name, resources);
             });
}

/// `expression` is the text of a pg_node_tree, in which each function and operator names its collation.
void add_expression_collations(const char* expression, Resources& resources) {
  constexpr char kField[] = ":inputcollid ";
  for (const char* field = strstr(expression, kField); field != nullptr; field = strstr(field + 1, kField))
    add_collation(strtoul(field + strlen(kField), nullptr, 10), resources);
}

void scan_constraints(Oid constraint, Resources& resources) {
  visit_rows(ConstraintRelationId, ConstraintOidIndexId,
             std::array{match_object(Anum_pg_constraint_oid, constraint)},
             [&](Row row) { add_expression_collations(row.get_text(Anum_pg_constraint_conbin), resources); });
}

void scan_relations(Oid relation, Resources& resources) {
  const auto add_if_pinned = [&](Oid collation) {
    if (collation < FirstUnpinnedObjectId) add_collation(collation, resources);
  };
  visit_rows(AttributeRelationId, AttributeRelidNumIndexId,
             std::array{match_object(Anum_pg_attribute_attrelid, relation)},
             [&](Row row) { add_if_pinned(row.get_oid(Anum_pg_attribute_attcollation)); });
  visit_rows(PartitionedRelationId, PartitionedRelidIndexId,
             std::array{match_object(Anum_pg_partitioned_table_partrelid, relation)}, [&](Row row) {
               const auto* collations = reinterpret_cast<const oidvector*>(
                   DatumGetPointer(row.get_value(Anum_pg_partitioned_table_partcollation)));
               std::for_each_n(&collations->values[0], collations->dim1, add_if_pinned);
               add_expression_collations(row.get_text(Anum_pg_partitioned_table_partexprs), resources);
             });
  visit_rows(IndexRelationId, IndexRelidIndexId, std::array{match_object(Anum_pg_index_indexrelid, relation)},
             [&](Row row) {
               for (const int column : {Anum_pg_index_indexprs, Anum_pg_index_indpred})
                 add_expression_collations(row.get_text(column), resources);
             });
  visit_rows(AttrDefaultRelationId, AttrDefaultIndexId,
             std::array{match_object(Anum_pg_attrdef_adrelid, relation)},
             [&](Row row) { add_expression_collations(row.get_text(Anum_pg_attrdef_adbin), resources); });
}

void scan_range_types(Oid type, Resources& resources) {
  visit_rows(RangeRelationId, RangeTypidIndexId, std::array{match_object(Anum_pg_range_rngtypid, type)},
             [&](Row row) { add_collation(row.get_oid(Anum_pg_range_rngcollation), resources); });
}

}  // namespace

void scan_shared_catalogs(Resources& resources, std::set<uint32_t>& databases) {
  visit_rows(DatabaseRelationId, InvalidOid, {}, [&](Row row) {
    databases.insert(row.get_oid(Anum_pg_database_oid));
    add_locales(row.get_value(Anum_pg_database_datlocprovider), row.get_text(Anum_pg_database_datcollate),
                row.get_text(Anum_pg_database_datctype), row.get_text(Anum_pg_database_datlocale), resources);
  });
  visit_rows(DbRoleSettingRelationId, InvalidOid, {}, [&](Row row) {
    add_stored_settings(row.get_value(Anum_pg_db_role_setting_setconfig), resources);
  });
}

void scan_dependencies(Resources& resources) {
  for (Oid oid = find_next_used_collation(InvalidOid); oid != InvalidOid; oid = find_next_used_collation(oid))
    add_collation(oid, resources);
  visit_rows(ExtensionRelationId, ExtensionOidIndexId, std::array{match_object(Anum_pg_extension_oid)},
             [&](Row row) {
               const char* name = NameStr(*DatumGetName(row.get_value(Anum_pg_extension_extname)));
               if (strcmp(name, "baton") == 0) return;
               add_resource(Requirement::EXTENSION,
                            psprintf("%s--%s", name, row.get_text(Anum_pg_extension_extversion)), resources);
             });
  visit_rows(TSDictionaryRelationId, InvalidOid, {}, [&](Row row) {
    if (const Datum options = row.get_value(Anum_pg_ts_dict_dictinitoption); options != 0)
      add_dictionary_files(deserialize_deflist(options),
                           row.get_oid(Anum_pg_ts_dict_oid) < FirstNormalObjectId, resources);
  });
}

void scan_object(uint32_t class_id, uint32_t object_id, Resources& resources) {
  if (class_id == ProcedureRelationId) scan_functions(object_id, resources);
  if (class_id == ConstraintRelationId) scan_constraints(object_id, resources);
  // The hook for a new default or generation expression passes the oid of its relation.
  if (class_id == RelationRelationId || class_id == AttrDefaultRelationId)
    scan_relations(object_id, resources);
  if (class_id == TypeRelationId) scan_range_types(object_id, resources);
}

void scan_all_objects(Resources& resources) {
  for (const Oid class_id : {ProcedureRelationId, ConstraintRelationId, RelationRelationId, TypeRelationId})
    scan_object(class_id, InvalidOid, resources);
}

bool needs_object_scan(const environment::Resource& resource) {
  return resource.kind == Requirement::LIBRARY ||
         (resource.kind == Requirement::ICU_LOCALE && resource.name == "und");
}

}  // namespace baton::compute
