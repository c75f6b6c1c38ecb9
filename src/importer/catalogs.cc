#include "importer/catalogs.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "importer/catalog_rules.h"

namespace baton::importer {
namespace {

/// Shared catalogs are compared with the roles.
constexpr std::string_view kCatalogColumns = R"(
  SELECT attrelid, relname, attname, format_type(atttypid, NULL) AS type
  FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
  WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND attrelid < 16384 AND NOT relisshared
    AND attnum > 0 AND attname <> 'oid')";

/// Adds the catalog that each column refers to and, for a column number, the column with the relation.
constexpr std::string_view kColumnReferences = R"(
  SELECT DISTINCT ON (relname, attname) relname, attname, type, pktable, fkcols[1] FROM ({}) AS catalog_column
    LEFT JOIN pg_get_catalog_foreign_keys() ON fktable = attrelid AND fkcols[cardinality(fkcols)] = attname)";

/// Defines the objects that a dump omits although their OID is not that of a system object: temporary ones,
/// members of extensions, invalid indexes, implicit ones such as array types, and the parts of all these. It
/// includes the write guards of a cutover.
constexpr std::string_view kOmittedObjects = R"(
  WITH RECURSIVE omitted(catalog, id) AS (
    (SELECT classid, objid FROM pg_depend WHERE objid >= 16384 AND (deptype = 'e'
       OR deptype = 'i' AND classid <> ALL ('{pg_class,pg_attrdef,pg_amop,pg_amproc}'::regclass[])
       OR refclassid = 'pg_namespace'::regclass AND refobjid IN (
         SELECT oid FROM pg_namespace WHERE nspname ~ '^(pg_temp_|information_schema$|baton_write_block$)'))
     UNION ALL SELECT tableoid, oid FROM pg_namespace WHERE nspname ~ '^(pg_|information_schema$|baton_write_block$)'
     UNION ALL SELECT catalog, id
       FROM (SELECT tableoid, oid, tgfoid FROM pg_trigger UNION ALL SELECT tableoid, oid, evtfoid FROM pg_event_trigger)
         AS t(catalog, id, function_id) JOIN pg_proc p ON function_id = p.oid
       WHERE pronamespace = to_regnamespace('baton_write_block')
     UNION ALL SELECT tableoid, oid FROM pg_class WHERE relkind = 't'
     UNION ALL SELECT c.tableoid, c.oid FROM pg_index JOIN pg_class c ON indexrelid = c.oid
       WHERE NOT indisvalid AND relkind = 'i')
    UNION SELECT classid, objid FROM omitted JOIN pg_depend ON (refclassid, refobjid) = (catalog, id)
      WHERE deptype IN ('a', 'i') AND objid >= 16384),
  annotation(catalog, id, column_number, text) AS (
    SELECT classoid, objoid, objsubid, string_agg(text, ', ' ORDER BY text COLLATE "C") FROM (
      SELECT classoid, objoid, objsubid, description FROM pg_description
      UNION ALL SELECT classoid, objoid, objsubid, provider || ': ' || label FROM pg_seclabel
    ) AS texts(classoid, objoid, objsubid, text) WHERE objoid >= 16384 GROUP BY 1, 2, 3))";

/// A restore keeps the tenant's schema public, and gives it the source's owner and privileges.
constexpr std::string_view kObjectRows = R"(
  SELECT '{catalog}', (SELECT type || ' ' || identity FROM pg_identify_object({class}, {id}, {number})),
    '{object_catalog}', {id}, {values}
  FROM {rows} AS entry
    LEFT JOIN annotation ON (catalog, id, column_number) = ({class}, {id}, {number}) AND NOT {is_public}
  WHERE ({id} >= 16384 OR {is_public}) AND {condition}
    AND NOT EXISTS (SELECT FROM omitted WHERE (catalog, id) = ({class}, {id})))";
constexpr int kFirstValueColumn = 4;

constexpr std::string_view kAccessListRows = R"(
  SELECT {class}, {id}, {number}, {column}, {default}::aclitem[], {is_public}
  FROM {catalog} AS entry WHERE {column} NOTNULL AND {condition})";

/// Follows kOmittedObjects. Like a dump, it describes privileges by their difference from the default ones
/// or, for system objects and members of extensions, from the initial ones, which depend on the version.
constexpr std::string_view kPrivilegeQuery = R"(,
  access_list(catalog, id, number, items, default_items, is_public_schema) AS ({}),
  changed_list AS (
    SELECT a.*, is_dumped, coalesce(CASE WHEN NOT is_dumped THEN initprivs END, default_items || ARRAY(
        -- pg_init_privs omits information_schema, where initdb grants to PUBLIC on each object that has a list.
        SELECT makeaclitem(0, relowner, 'SELECT', false) FROM pg_class c
          WHERE (c.tableoid, c.oid, 0, relnamespace) = (a.catalog, a.id, number, to_regnamespace('information_schema'))
        UNION ALL SELECT makeaclitem(0, nspowner, 'USAGE', false) FROM pg_namespace n
          WHERE (n.tableoid, n.oid, nspname) = (a.catalog, a.id, 'information_schema'))) AS initial_items
    FROM access_list a LEFT JOIN omitted o ON (o.catalog, o.id) = (a.catalog, a.id)
      LEFT JOIN pg_init_privs ON (classoid, objoid, objsubid) = (a.catalog, a.id, number),
      LATERAL (SELECT is_public_schema OR a.id >= 16384 AND o.id IS NULL) AS flags(is_dumped))
  SELECT format('%s %s ON %s %s %s %s', verb, privileges, type, identity, preposition, grantee_name)
  FROM changed_list,
    LATERAL (VALUES ('GRANT', 'TO', items, initial_items), ('REVOKE', 'FROM', initial_items, items))
      AS direction(verb, preposition, included_items, excluded_items),
    LATERAL (
      SELECT grantee, privilege_type || CASE WHEN is_grantable THEN ' WITH GRANT OPTION' ELSE '' END FROM (
        SELECT grantee, privilege_type, is_grantable FROM aclexplode(nullif(included_items::text, '{{}}')::aclitem[])
          WHERE is_dumped OR grantee <> grantor
        EXCEPT SELECT grantee, privilege_type, is_grantable
          FROM aclexplode(nullif(excluded_items::text, '{{}}')::aclitem[])) AS item
      WHERE privilege_type <> '{}') AS difference(grantee, privileges),
    LATERAL (SELECT CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END) AS role(grantee_name),
    pg_identify_object(catalog, id, number)
  WHERE grantee_name NOT IN (quote_ident($1), quote_ident('baton_reverse'))
    AND coalesce(schema, identity) !~ '^"(pg_temp_|baton"|baton_write_block")')";

struct CatalogColumn {
  std::string name;
  std::string type;
  std::string referenced_catalog;
  std::string relation_column;
  bool is_in_source = false;
};
using CatalogColumns = std::map<std::string, std::vector<CatalogColumn>>;

StatusOr<CatalogColumns> read_catalog_columns(PGconn* source, PGconn* tenant) {
  ASSIGN_OR_RETURN(const QueryResult source_rows, run_statement(source, std::string(kCatalogColumns)));
  std::map<std::string, std::set<std::string>> source_columns;
  for (int row = 0; row < PQntuples(source_rows.get()); ++row)
    source_columns[PQgetvalue(source_rows.get(), row, 1)].insert(PQgetvalue(source_rows.get(), row, 2));
  ASSIGN_OR_RETURN(const QueryResult rows,
                   run_statement(tenant, fmt::format(kColumnReferences, kCatalogColumns)));
  CatalogColumns catalogs;
  for (int row = 0; row < PQntuples(rows.get()); ++row) {
    const auto get_value = [&](int column) { return PQgetvalue(rows.get(), row, column); };
    const auto names = source_columns.find(get_value(0));
    if (names == source_columns.end()) continue;
    catalogs[names->first].push_back(
        {get_value(1), get_value(2), get_value(3), get_value(4), names->second.contains(get_value(1))});
  }
  return catalogs;
}

/// Returns SQL for the value of `column`, with names instead of OIDs and column numbers.
std::string make_column_value(const CatalogColumn& column) {
  if (column.referenced_catalog.empty()) {
    if (column.type != "text[]" || !column.name.ends_with("options")) return column.name;
    // A dump sorts options, and omits pg_attver, in which some builds store the LSN of a column's creation.
    return fmt::format(R"(CASE WHEN {0} NOTNULL THEN (SELECT array_agg(option ORDER BY option COLLATE "C")
                          FROM unnest({0}) AS option WHERE option NOT LIKE 'pg_attver=%') END)",
                       column.name);
  }
  const bool is_array = column.type.ends_with("[]") || column.type.ends_with("vector");
  const std::string reference = is_array ? "element" : "entry." + column.name;
  std::string name =
      column.referenced_catalog == "pg_attribute"
          ? fmt::format("(SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (entry.{}, {}))",
                        column.relation_column, reference)
          : fmt::format("(pg_identify_object('{}'::regclass, nullif({}::oid, 0), 0)).identity",
                        column.referenced_catalog, reference);
  if (!is_array) return name;
  // PostgreSQL sorts stxkeys by column number, which a restore can change.
  return fmt::format(
      "array_to_string(ARRAY(SELECT {} FROM unnest(entry.{}) WITH ORDINALITY AS list(element, ordinal) ORDER "
      "BY {}), ', ', '-')",
      name, column.name, column.name == "stxkeys" ? "1" : "ordinal");
}

/// Returns SQL expressions by property name.
StatusOr<std::map<std::string, std::string>> make_properties(const CatalogRule& rule,
                                                             const std::vector<CatalogColumn>& columns) {
  std::map<std::string, std::string> properties = rule.properties;
  properties["comment"] = "annotation.text";
  for (const CatalogColumn& column : columns) {
    if (!column.is_in_source || rule.ignored_columns.contains(column.name) || column.type == "aclitem[]") {
      properties.erase(column.name);
    } else if (column.type != "pg_node_tree") {
      properties.try_emplace(column.name, make_column_value(column));
    } else if (!properties.contains(column.name) && !properties.contains(kDefinitionProperty)) {
      return make_error(StatusCode::kInternal, "no catalog rule deparses the column {}", column.name);
    }
  }
  return properties;
}

/// PostgreSQL 17 has made json a keyword, and has changed the identity of a transform. Version 14 has changed
/// the argument types of two functions that aggregates often use.
std::string normalize_identities(const char* text) {
  return absl::StrReplaceAll(
      text, {{R"("pg_catalog"."json")", "json"},
             {R"("json")", "json"},
             {" on language ", " language "},
             {R"("array_append"("pg_catalog"."anycompatiblearray","pg_catalog"."anycompatible")",
              R"("array_append"("pg_catalog"."anyarray","pg_catalog"."anyelement")"},
             {R"("array_cat"("pg_catalog"."anycompatiblearray","pg_catalog"."anycompatiblearray")",
              R"("array_cat"("pg_catalog"."anyarray","pg_catalog"."anyarray")"}});
}

}  // namespace

StatusOr<CatalogReader> CatalogReader::create(const SourceDatabase& source_database,
                                              const std::string& tenant_url) {
  constexpr size_t kMaxPropertyCount = 32;
  constexpr int kMaintainPrivilegeVersion = 170000;
  ASSIGN_OR_RETURN(const Session source, source_database.open_session());
  ASSIGN_OR_RETURN(const Session tenant, open_session(tenant_url));
  // The names of types are compared with unquoted ones.
  RETURN_IF_ERROR(run_statement(tenant.get(), "SET quote_all_identifiers = off").status());
  ASSIGN_OR_RETURN(const CatalogColumns catalogs, read_catalog_columns(source.get(), tenant.get()));
  CatalogReader reader;
  std::vector<std::string> object_queries;
  std::vector<std::string> access_list_queries;
  for (const auto& [catalog, columns] : catalogs) {
    const CatalogRule rule = get_catalog_rule(catalog);
    if (rule.is_ignored) continue;
    ASSIGN_OR_RETURN(const auto properties, make_properties(rule, columns));
    std::vector<std::string> values;
    for (const auto& [name, value] : properties) {
      reader.property_names_[catalog].push_back(name);
      values.push_back(fmt::format(R"(({})::text COLLATE "C")", value));
    }
    BATON_CHECK(values.size() <= kMaxPropertyCount, "catalog={}", catalog);
    values.resize(kMaxPropertyCount, "NULL");

    using fmt::arg;
    const std::string object_catalog = rule.object_catalog.empty() ? catalog : rule.object_catalog;
    const std::string class_id = fmt::format("'{}'::regclass", object_catalog);
    const std::string is_public = catalog == "pg_namespace" ? "nspname = 'public'" : "false";
    const auto format_rows = [&, &name = catalog](std::string_view pattern, auto... arguments) {
      return fmt::format(fmt::runtime(pattern), arg("catalog", name), arg("class", class_id),
                         arg("id", rule.object_id), arg("number", rule.column_number),
                         arg("is_public", is_public), arguments...);
    };
    object_queries.push_back(
        format_rows(kObjectRows, arg("object_catalog", object_catalog), arg("condition", rule.condition),
                    arg("rows", rule.readable_rows.empty() ? catalog : rule.readable_rows),
                    arg("values", fmt::to_string(fmt::join(values, ", ")))));
    for (const CatalogColumn& column : columns) {
      if (column.type != "aclitem[]") continue;
      access_list_queries.push_back(format_rows(kAccessListRows, arg("column", column.name),
                                                arg("default", rule.default_privileges),
                                                arg("condition", rule.privilege_condition)));
    }
  }
  reader.object_query_ = fmt::format("{} {}", kOmittedObjects, fmt::join(object_queries, " UNION ALL "));
  // The restore of an earlier version's GRANT ALL includes MAINTAIN.
  const char* ignored_privilege = PQserverVersion(source.get()) < kMaintainPrivilegeVersion ? "MAINTAIN" : "";
  reader.privilege_query_ =
      std::string(kOmittedObjects) +
      fmt::format(kPrivilegeQuery, fmt::join(access_list_queries, " UNION ALL "), ignored_privilege);
  return reader;
}

StatusOr<SchemaObjects> CatalogReader::read_objects(PGconn* session,
                                                    const std::string& ignored_grantee) const {
  // The row estimates of the recursive query are far off.
  RETURN_IF_ERROR(run_statement(session,
                                "SELECT set_config(name, 'off', false) FROM pg_settings "
                                "WHERE name IN ('jit', 'enable_nestloop')")
                      .status());
  SchemaObjects objects;
  ASSIGN_OR_RETURN(const QueryResult rows, run_statement(session, object_query_));
  for (int row = 0; row < PQntuples(rows.get()); ++row) {
    SchemaObject& object = objects[normalize_identities(PQgetvalue(rows.get(), row, 1))];
    object.catalog = PQgetvalue(rows.get(), row, 2);
    object.oid = PQgetvalue(rows.get(), row, 3);
    int column = kFirstValueColumn;
    for (const std::string& name : property_names_.at(PQgetvalue(rows.get(), row, 0))) {
      const char* value = PQgetvalue(rows.get(), row, column);
      if (PQgetisnull(rows.get(), row, column) == 0)
        object.properties[name] = name == kDefinitionProperty ? value : normalize_identities(value);
      ++column;
    }
  }
  ASSIGN_OR_RETURN(const QueryResult privileges, run_statement(session, privilege_query_, {ignored_grantee}));
  for (int row = 0; row < PQntuples(privileges.get()); ++row)
    objects.try_emplace(normalize_identities(PQgetvalue(privileges.get(), row, 0)));
  return objects;
}

}  // namespace baton::importer
