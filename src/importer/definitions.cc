#include "importer/definitions.h"

namespace baton::importer {
namespace {

/// Returns a text of `definition` as the tenant deparses it, or NULL if it is invalid there. A definition is
/// the statement that creates a function, trigger or rule, a collation's locale, or else a query.
constexpr const char* kReparseFunction = R"(
  CREATE FUNCTION pg_temp.reparse(definition text, catalog regclass, id oid) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE result text;
  BEGIN
    IF catalog = 'pg_proc'::regclass THEN
      EXECUTE definition;
      result = pg_get_functiondef(id);
    ELSIF catalog IN ('pg_trigger'::regclass, 'pg_rewrite'::regclass) THEN
      DECLARE address record = pg_identify_object_as_address(catalog, id, 0);
      BEGIN
        EXECUTE format('DROP %s %s', address.type, (pg_identify_object(catalog, id, 0)).identity);
        EXECUTE definition;
        id = (pg_get_object_address(address.type, address.object_names, address.object_args)).objid;
        result = CASE address.type WHEN 'rule' THEN pg_get_ruledef(id) ELSE pg_get_triggerdef(id) END;
      END;
    ELSIF catalog = 'pg_collation'::regclass THEN
      EXECUTE format('CREATE COLLATION pg_temp.reparsed_collation (provider = icu, locale = %L)', definition);
      SELECT colllocale INTO result FROM pg_collation WHERE collnamespace = pg_my_temp_schema();
    ELSE
      EXECUTE 'CREATE TEMPORARY VIEW reparsed_view AS ' || definition;
      result = pg_get_viewdef(to_regclass('pg_temp.reparsed_view'));
    END IF;
    RAISE 'roll back the subtransaction';
  EXCEPTION WHEN raise_exception OR syntax_error_or_access_rule_violation OR data_exception OR invalid_schema_name
    OR feature_not_supported THEN RETURN result;
  END $$)";

/// The tenant has parsed either a deparsed text, or the same statement as the source.
constexpr const char* kEquivalenceQuery = R"(
  SELECT parsed = $4 OR pg_temp.reparse(parsed, $2, $3) = pg_temp.reparse($4, $2, $3)
    OR parsed = pg_temp.reparse($4, $2, $3)
  FROM pg_temp.reparse($1, $2, $3) AS parsed)";

}  // namespace

StatusOr<bool> DefinitionComparison::is_equivalent(PGconn* tenant, const std::string& source_text,
                                                   const SchemaObject& tenant_object) {
  const std::string& tenant_text = tenant_object.properties.at(kDefinitionProperty);
  if (equivalent_texts_.contains({source_text, tenant_text})) return true;
  ASSIGN_OR_RETURN(const std::string function_name,
                   run_query(tenant, "SELECT to_regproc('pg_temp.reparse')"));
  if (function_name.empty()) RETURN_IF_ERROR(run_statement(tenant, kReparseFunction).status());
  ASSIGN_OR_RETURN(const std::string result,
                   run_query(tenant, kEquivalenceQuery,
                             {source_text, tenant_object.catalog, tenant_object.oid, tenant_text}));
  if (result == "t") equivalent_texts_.emplace(source_text, tenant_text);
  return result == "t";
}

}  // namespace baton::importer
