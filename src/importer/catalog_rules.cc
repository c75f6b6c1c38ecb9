#include "importer/catalog_rules.h"

#include <absl/strings/str_split.h>

#include "importer/catalogs.h"

namespace baton::importer {
namespace {

using CatalogRules = std::map<std::string, CatalogRule>;

std::set<std::string> split_names(const char* names) { return absl::StrSplit(names, ' '); }

/// Returns SQL for a definition that selects the deparsed `expressions` from the relation `relation_id`.
std::string make_select_definition(const std::vector<std::string>& expressions,
                                   std::string_view relation_id) {
  std::string values;
  for (const std::string& expression : expressions)
    values += fmt::format(", coalesce(pg_get_expr({}, {}), 'NULL')", expression, relation_id);
  return fmt::format("format('SELECT ROW(%s) IS NULL AS result FROM %s', concat_ws(', '{}), {}::regclass)",
                     values, relation_id);
}

void add_relation_rules(CatalogRules& rules) {
  rules["pg_class"] = {
      // The cutover sets relispopulated.
      .ignored_columns = split_names(
          "relname relnamespace reltype relfilenode reltablespace relpages reltuples relallvisible "
          "reltoastrelid relhasindex relnatts relchecks relhasrules relhastriggers "
          "relhassubclass relispopulated relrewrite relfrozenxid relminmxid"),
      .properties = {{kDefinitionProperty,
                      "CASE WHEN relkind IN ('v', 'm') THEN pg_get_viewdef(entry.oid) END"},
                     {"relam", "(SELECT amname FROM pg_am WHERE oid = relam AND amname <> 'heap')"},
                     {"relpartbound", "pg_get_expr(relpartbound, 0)"},
                     {"reloptions", R"(ARRAY(SELECT lower(unnest(reloptions)) COLLATE "C" ORDER BY 1))"},
                     {"parents",
                      R"(ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = entry.oid
                               ORDER BY inhseqno))"},
                     // A restore puts inherited columns first.
                     {"column order", R"(CASE WHEN relkind IN ('r', 'p', 'f', 'c') AND entry.oid NOT IN (
             SELECT inhrelid FROM pg_inherits WHERE inhrelid = entry.oid) THEN ARRAY(
             SELECT attname FROM pg_attribute WHERE attrelid = entry.oid AND attnum > 0 AND NOT attisdropped
             ORDER BY attnum) END)"},
                     {"owned by", R"(CASE WHEN relkind = 'S' THEN ARRAY(
             SELECT (pg_identify_object(refclassid, refobjid, refobjsubid)).identity FROM pg_depend
             WHERE (classid, objid) = (entry.tableoid, entry.oid) AND refobjsubid > 0) END)"}},
      .default_privileges = R"(acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))"};
  rules["pg_attribute"] = {
      .object_catalog = "pg_class",
      .object_id = "attrelid",
      .column_number = "attnum",
      // The columns of other relations follow from their definitions.
      .condition =
          "attnum > 0 AND NOT attisdropped AND attrelid IN "
          "(SELECT oid FROM pg_class WHERE relkind IN ('r', 'p', 'f', 'c'))",
      .ignored_columns =
          split_names("attrelid attname attnum attlen attcacheoff atttypmod attndims attbyval attalign "
                      "atthasdef atthasmissing attmissingval attisdropped attislocal attinhcount"),
      .properties = {{"atttypid", "format_type(atttypid, atttypmod)"},
                     {"attstattarget", "nullif(attstattarget, -1)"},
                     // Partitions inherit this since PostgreSQL 17.
                     {"attidentity",
                      "CASE WHEN attidentity <> '' AND (attinhcount = 0 OR NOT (SELECT relispartition FROM "
                      "pg_class WHERE oid = attrelid)) THEN attidentity END"}},
      .privilege_condition = "NOT attisdropped"};
  rules["pg_attrdef"] = {// A dump overrides an inherited default with DEFAULT NULL, which some types store.
                         .condition = R"(pg_get_expr(adbin, adrelid) !~ '^NULL::')",
                         .properties = {{kDefinitionProperty, make_select_definition({"adbin"}, "adrelid")}}};
  rules["pg_index"] = {
      .object_catalog = "pg_class",
      .object_id = "indexrelid",
      .ignored_columns = split_names("indexrelid indcheckxmin indisready indislive"),
      .properties = {
          {kDefinitionProperty, fmt::format("CASE WHEN indexprs NOTNULL OR indpred NOTNULL THEN {} END",
                                            make_select_definition({"indexprs", "indpred"}, "indrelid"))}}};
  rules["pg_partitioned_table"] = {
      .object_catalog = "pg_class",
      .object_id = "partrelid",
      .properties = {{kDefinitionProperty, make_select_definition({"partexprs"}, "partrelid")}}};
  rules["pg_sequence"] = {.object_catalog = "pg_class", .object_id = "seqrelid"};
  rules["pg_foreign_table"] = {.object_catalog = "pg_class", .object_id = "ftrelid"};
}

void add_dependent_object_rules(CatalogRules& rules) {
  rules["pg_constraint"] = {
      // A restore chooses the names of inherited foreign keys, and the index and operators of each one.
      .condition = "(contype <> 'f' OR conislocal) AND contype <> 'n'",
      .ignored_columns =
          split_names("conislocal coninhcount conparentid conindid conpfeqop conppeqop conffeqop"),
      .properties = {{"convalidated", "convalidated OR coninhcount > 0"},
                     {"connoinherit", "connoinherit AND contype = 'c'"},
                     {kDefinitionProperty,
                      fmt::format(R"(CASE WHEN contype <> 'c' THEN NULL WHEN contypid = 0 THEN {} ELSE (
                        SELECT format('SELECT %s AS result FROM (SELECT NULL::%s AS value) AS domain',
                                      pg_get_expr(conbin, 0), format_type(typbasetype, typtypmod))
                        FROM pg_type WHERE oid = contypid) END)",
                                  make_select_definition({"conbin"}, "conrelid"))}}};
  rules["pg_policy"] = {
      .properties = {
          {"polroles", "ARRAY(SELECT rolname FROM pg_roles WHERE oid = ANY (polroles) ORDER BY 1)"},
          {kDefinitionProperty, make_select_definition({"polqual", "polwithcheck"}, "polrelid")}}};
  rules["pg_trigger"] = {.ignored_columns = split_names("tgparentid tgisinternal tgargs"),
                         // A partition's copy of a trigger has the definition of the original.
                         .properties = {{kDefinitionProperty, R"(CASE WHEN NOT EXISTS (
         SELECT FROM pg_depend WHERE (classid, objid, refclassid) = (entry.tableoid, entry.oid, entry.tableoid))
         THEN pg_get_triggerdef(entry.oid) END)"}}};
  rules["pg_rewrite"] = {.properties = {{kDefinitionProperty, "pg_get_ruledef(entry.oid)"}}};
  rules["pg_statistic_ext"] = {
      // A version can deparse these expressions differently, and they affect only estimates.
      .ignored_columns = {"stxexprs"},
      .properties = {{"stxstattarget", "nullif(stxstattarget, -1)"}}};
}

void add_other_rules(CatalogRules& rules) {
  rules["pg_type"] = {
      .ignored_columns = split_names("typarray typlen typbyval typalign typndims typdefault"),
      .properties =
          {{"labels",
            "ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = entry.oid ORDER BY enumsortorder)"},
           {kDefinitionProperty, "'SELECT ' || pg_get_expr(typdefaultbin, 0) || ' AS result'"}},
      .default_privileges = "acldefault('T', typowner)",
      // Since PostgreSQL 17, a multirange has the privileges of its range.
      .privilege_condition = "typtype <> 'm'"};
  rules["pg_range"] = {.object_catalog = "pg_type", .object_id = "rngtypid"};
  rules["pg_proc"] = {.ignored_columns = split_names("prosrc probin proconfig"),
                      .properties = {{kDefinitionProperty,
                                      "CASE WHEN entry.oid NOT IN (SELECT aggfnoid FROM pg_aggregate) "
                                      "THEN pg_get_functiondef(entry.oid) END"}},
                      .default_privileges = "acldefault('f', proowner)"};
  rules["pg_aggregate"] = {.object_catalog = "pg_proc", .object_id = "aggfnoid::oid"};
  // The column of an ICU locale depends on the version, and since PostgreSQL 16 it has a canonical form.
  rules["pg_collation"] = {
      .ignored_columns = split_names("collencoding collversion"),
      .properties = {
          {"collcollate", "CASE collprovider WHEN 'c' THEN collcollate END"},
          {"collctype", "CASE collprovider WHEN 'c' THEN collctype END"},
          {"colllocale", "CASE WHEN collprovider <> 'i' THEN to_jsonb(entry) ->> 'colllocale' END"},
          {kDefinitionProperty, R"(CASE collprovider WHEN 'i' THEN coalesce(
      to_jsonb(entry) ->> 'colllocale', to_jsonb(entry) ->> 'colliculocale', collcollate::text) END)"}}};
  // A restore installs the default version as the tenant's superuser.
  rules["pg_extension"] = {
      .condition = "extname NOT IN ('baton', 'plpgsql')",
      .ignored_columns = split_names("extowner extversion extrelocatable extconfig extcondition")};
  rules["pg_operator"] = {.condition = "oprcode::oid <> 0"};
  rules["pg_ts_config"] = {.properties = {{"mappings", R"(ARRAY(
    SELECT (maptokentype, mapdict::regdictionary) FROM pg_ts_config_map WHERE mapcfg = entry.oid
    ORDER BY maptokentype, mapseqno))"}}};
  rules["pg_namespace"] = {.default_privileges = "acldefault('n', nspowner)"};
  rules["pg_language"] = {.default_privileges = "acldefault('l', lanowner)"};
  rules["pg_foreign_data_wrapper"] = {.default_privileges = "acldefault('F', fdwowner)"};
  rules["pg_user_mapping"] = {
      .readable_rows = "(SELECT umid AS oid, umuser, srvid AS umserver, umoptions FROM pg_user_mappings)"};
  rules["pg_foreign_server"] = {.default_privileges = "acldefault('S', srvowner)"};
}

CatalogRules make_rules() {
  CatalogRules rules;
  add_relation_rules(rules);
  add_dependent_object_rules(rules);
  add_other_rules(rules);
  constexpr const char* kUnimportedCatalogs =
      "pg_statistic pg_statistic_ext_data pg_largeobject pg_largeobject_metadata pg_publication "
      "pg_publication_rel pg_publication_namespace pg_subscription_rel";
  constexpr const char* kCoveredCatalogs =
      "pg_depend pg_description pg_seclabel pg_init_privs pg_inherits pg_enum pg_ts_config_map";
  for (const char* catalogs : {kUnimportedCatalogs, kCoveredCatalogs}) {
    for (const std::string& catalog : split_names(catalogs)) rules[catalog].is_ignored = true;
  }
  return rules;
}

}  // namespace

CatalogRule get_catalog_rule(const std::string& catalog) {
  static const CatalogRules rules = make_rules();
  const auto entry = rules.find(catalog);
  return entry == rules.end() ? CatalogRule() : entry->second;
}

}  // namespace baton::importer
