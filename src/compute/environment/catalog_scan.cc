#include "compute/environment/catalog_scan.h"

#include "compute/environment/catalog_rows.h"
#include "compute/environment/definition_scan.h"

extern "C" {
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
#include "utils/syscache.h"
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

void add_resource(environment::Kind kind, const char* name, Resources& resources) {
  resources.insert({kind, name});
}

/// A database needs `collate` to exist, and uses `ctype` for text search, whatever its provider is.
void add_locales(Datum provider, const char* collate, const char* ctype, const char* locale,
                 Resources& resources) {
  const bool is_libc = DatumGetChar(provider) == COLLPROVIDER_LIBC;
  add_locale(is_libc ? Requirement::LOCALE_COLLATE : Requirement::LOCALE, collate, resources);
  add_locale(Requirement::LOCALE_CTYPE, ctype, resources);
  if (is_libc) environment::add_character_classes(ctype, resources);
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

/// For an expression whose results are stored, or which the planner assumes to be true.
void add_definition(const char* expression, Resources& resources) {
  add_expression_collations(expression, resources);
  scan_expression(expression, resources);
}

void scan_constraints(Oid constraint, Resources& resources) {
  visit_rows(ConstraintRelationId, ConstraintOidIndexId,
             std::array{match_object(Anum_pg_constraint_oid, constraint)},
             [&](Row row) { add_definition(row.get_text(Anum_pg_constraint_conbin), resources); });
}

void scan_relations(Oid relation, Resources& resources) {
  const auto add_if_pinned = [&](Oid collation) {
    if (collation < FirstUnpinnedObjectId) add_collation(collation, resources);
  };
  const auto add_operator_class = [&](Oid operator_class) { scan_operator_class(operator_class, resources); };
  visit_rows(AttributeRelationId, AttributeRelidNumIndexId,
             std::array{match_object(Anum_pg_attribute_attrelid, relation)}, [&](Row row) {
               add_if_pinned(row.get_oid(Anum_pg_attribute_attcollation));
               scan_column_type(row.get_oid(Anum_pg_attribute_atttypid), resources);
             });
  visit_rows(PartitionedRelationId, PartitionedRelidIndexId,
             std::array{match_object(Anum_pg_partitioned_table_partrelid, relation)}, [&](Row row) {
               std::ranges::for_each(row.get_oids(Anum_pg_partitioned_table_partcollation), add_if_pinned);
               std::ranges::for_each(row.get_oids(Anum_pg_partitioned_table_partclass), add_operator_class);
               add_definition(row.get_text(Anum_pg_partitioned_table_partexprs), resources);
             });
  visit_rows(IndexRelationId, IndexRelidIndexId, std::array{match_object(Anum_pg_index_indexrelid, relation)},
             [&](Row row) {
               std::ranges::for_each(row.get_oids(Anum_pg_index_indclass), add_operator_class);
               for (const int column : {Anum_pg_index_indexprs, Anum_pg_index_indpred})
                 add_definition(row.get_text(column), resources);
             });
  visit_rows(AttrDefaultRelationId, AttrDefaultIndexId,
             std::array{match_object(Anum_pg_attrdef_adrelid, relation)}, [&](Row row) {
               // Another session may have dropped the relation since this scan began.
               HeapTuple column = SearchSysCacheCopyAttNum(
                   row.get_oid(Anum_pg_attrdef_adrelid), DatumGetInt16(row.get_value(Anum_pg_attrdef_adnum)));
               const bool is_generated =
                   column != nullptr &&
                   reinterpret_cast<Form_pg_attribute>(GETSTRUCT(column))->attgenerated != '\0';
               (is_generated ? add_definition : add_expression_collations)(
                   row.get_text(Anum_pg_attrdef_adbin), resources);
             });
}

void scan_range_types(Oid type, Resources& resources) {
  visit_rows(RangeRelationId, RangeTypidIndexId, std::array{match_object(Anum_pg_range_rngtypid, type)},
             [&](Row row) {
               add_collation(row.get_oid(Anum_pg_range_rngcollation), resources);
               scan_operator_class(row.get_oid(Anum_pg_range_rngsubopc), resources);
             });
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
  if (class_id == AttrDefaultRelationId) {
    // That for a dropped one passes its own.
    if (const Oid relation = GetAttrDefaultColumnAddress(object_id).objectId; relation != InvalidOid)
      scan_relations(relation, resources);
  }
  if (class_id == TypeRelationId) scan_range_types(object_id, resources);
}

void scan_all_objects(Resources& resources) {
  for (const Oid class_id : {ProcedureRelationId, ConstraintRelationId, RelationRelationId, TypeRelationId})
    scan_object(class_id, InvalidOid, resources);
}

bool is_replaced_function(uint32_t class_id, uint32_t object_id) {
  if (class_id != ProcedureRelationId) return false;
  bool is_replaced = false;
  visit_rows(ProcedureRelationId, ProcedureOidIndexId, std::array{match_oid(Anum_pg_proc_oid, object_id)},
             [&](Row row) {
               is_replaced = (row.tuple->t_data->t_infomask & HEAP_UPDATED) != 0 &&
                             DatumGetChar(row.get_value(Anum_pg_proc_provolatile)) != PROVOLATILE_VOLATILE;
             });
  return is_replaced;
}

bool needs_object_scan(const environment::Resource& resource) {
  return resource.kind == Requirement::LIBRARY || resource.kind == Requirement::TIME_ZONE_RULES ||
         (resource.kind == Requirement::LOCALE_CTYPE && resource.name.starts_with("C.")) ||
         (resource.kind == Requirement::ICU_LOCALE && resource.name == "und");
}

}  // namespace baton::compute
