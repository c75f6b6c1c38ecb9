#include "cli/import_schema.h"

#include "cli/tenant_access.h"

namespace baton::cli {
namespace {

/// Defines the objects that a dump has, which excludes those of extensions and temporary ones.
constexpr std::string_view kDefinitions = R"(
  WITH user_object AS (
    SELECT tableoid AS catalog, oid AS id, relnamespace AS namespace FROM pg_class
    UNION ALL SELECT tableoid, oid, pronamespace FROM pg_proc
    UNION ALL SELECT tableoid, oid, typnamespace FROM pg_type),
  dumped AS (
    SELECT catalog, id FROM user_object JOIN pg_namespace n ON namespace = n.oid
    WHERE id >= 16384 AND nspname !~ '^(pg_|information_schema$)'
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (catalog, id)
                        AND (deptype = 'e' OR deptype = 'i' AND catalog <> 'pg_class'::regclass))),
  relation AS (SELECT oid::regclass AS id, relkind FROM pg_class WHERE (tableoid, oid) IN (TABLE dumped)))";

// These return descriptions that are equal in all versions of PostgreSQL.

constexpr std::string_view kColumns = R"(
  SELECT format('%s.%I %s', id, attname, format_type(atttypid, atttypmod))
  FROM pg_attribute JOIN relation ON attrelid = id
  WHERE relkind IN ('r', 'p', 'S') AND attnum > 0 AND NOT attisdropped)";

constexpr std::string_view kPartitions = R"(
  SELECT format('%s as a child of %s', id, inhparent::regclass) FROM pg_inherits JOIN relation ON inhrelid = id
  WHERE relkind IN ('r', 'p', 'f'))";

constexpr std::string_view kOtherObjects = R"(
  SELECT format('view %s', id) FROM relation WHERE relkind IN ('v', 'm')
  UNION ALL SELECT format('index %s', indexrelid::regclass) FROM pg_index JOIN relation ON indrelid = id
    WHERE indisvalid
  UNION ALL SELECT format('constraint %I on %s', conname, id) FROM pg_constraint JOIN relation ON conrelid = id
    WHERE contype = 'c' OR contype = 'f' AND conislocal
  UNION ALL SELECT format('constraint %I on domain %s', conname, contypid::regtype) FROM pg_constraint
    WHERE contype = 'c' AND ('pg_type'::regclass, contypid) IN (TABLE dumped)
  UNION ALL SELECT format('NOT NULL on domain %s', oid::regtype) FROM pg_type
    WHERE typnotnull AND (tableoid, oid) IN (TABLE dumped)
  UNION ALL SELECT format('NOT NULL on %s.%I', id, attname) FROM pg_attribute JOIN relation ON attrelid = id
    WHERE relkind IN ('r', 'p') AND attnum > 0 AND attnotnull
  UNION ALL SELECT format('trigger %I on %s', tgname, id) FROM pg_trigger JOIN relation ON tgrelid = id
    WHERE NOT tgisinternal
  UNION ALL SELECT format('%s policy %I on %s for %s to %s',
      CASE WHEN polpermissive THEN 'permissive' ELSE 'restrictive' END, polname, id,
      CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE' WHEN 'd' THEN 'DELETE'
        ELSE 'ALL' END,
      (SELECT coalesce(string_agg(rolname, ' and ' ORDER BY rolname), 'PUBLIC') FROM pg_roles
       WHERE oid = ANY (polroles)))
    FROM pg_policy JOIN relation ON polrelid = id
  UNION ALL SELECT format('view %s with the options (%s)', id,
      (SELECT string_agg(lower(option), ', ' ORDER BY option COLLATE "C") FROM unnest(reloptions) AS option))
    FROM pg_class c JOIN relation ON oid = id WHERE c.relkind = 'v'
  -- A dump overrides an inherited default with DEFAULT NULL, which some types store.
  UNION ALL SELECT format('DROP DEFAULT on %s.%I', id, attname) FROM pg_attribute JOIN relation ON attrelid = id
    WHERE relkind IN ('r', 'p', 'v') AND attnum > 0 AND NOT attisdropped AND NOT EXISTS (
      SELECT FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum) AND pg_get_expr(adbin, id) !~ '^NULL::')
  UNION ALL SELECT format('DROP DEFAULT on domain %s', oid::regtype) FROM pg_type
    WHERE typtype = 'd' AND typdefaultbin IS NULL AND (tableoid, oid) IN (TABLE dumped)
  UNION ALL SELECT format('row-level security on %s', id) FROM pg_class JOIN relation ON oid = id
    WHERE relrowsecurity
  UNION ALL SELECT format('value %L of %s', enumlabel, enumtypid::regtype) FROM pg_enum
    WHERE ('pg_type'::regclass, enumtypid) IN (TABLE dumped)
  -- Renaming can exchange two labels.
  UNION ALL SELECT format('the order %L of %s', array_agg(enumlabel ORDER BY enumsortorder), enumtypid::regtype)
    FROM pg_enum WHERE ('pg_type'::regclass, enumtypid) IN (TABLE dumped) GROUP BY enumtypid
  -- The two databases can have different encodings.
  UNION ALL SELECT format('function %s with body digest %s', oid::regprocedure,
                          left(md5(regexp_replace(prosrc COLLATE "C", '[^ -~]', '', 'g')), 8))
    FROM pg_proc WHERE (tableoid, oid) IN (TABLE dumped))";

/// Defines `definition`, whose texts depend on the version. Each is a query, or the statement that creates
/// the function `function_id`.
constexpr std::string_view kDeparsedDefinitions = R"(,
  expression(name, text, input) AS (
    SELECT format('constraint %I on %s', conname, id), pg_get_expr(conbin, id), id::text
      FROM pg_constraint JOIN relation ON conrelid = id WHERE contype = 'c'
    UNION ALL SELECT format('constraint %I on domain %s', conname, t.oid::regtype), pg_get_expr(conbin, 0),
                     format('(SELECT NULL::%s AS value) AS domain', format_type(typbasetype, typtypmod))
      FROM pg_constraint JOIN pg_type t ON contypid = t.oid
      WHERE contype = 'c' AND (t.tableoid, t.oid) IN (TABLE dumped)
    UNION ALL SELECT format('default of %s.%I', id, attname), pg_get_expr(adbin, id), id::text
      FROM pg_attrdef JOIN relation ON adrelid = id JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
    UNION ALL SELECT format('default of domain %s', oid::regtype), pg_get_expr(typdefaultbin, 0), '(SELECT) AS one_row'
      FROM pg_type WHERE typdefaultbin IS NOT NULL AND (tableoid, oid) IN (TABLE dumped)
    UNION ALL SELECT format('policy %I on %s', polname, id),
                     format('%s IS DISTINCT FROM %s', '(' || coalesce(pg_get_expr(polqual, id), 'NULL') || ')',
                            '(' || coalesce(pg_get_expr(polwithcheck, id), 'NULL') || ')'), id::text
      FROM pg_policy JOIN relation ON polrelid = id),
  definition(name, text, function_id) AS (
    SELECT replace(name, '"', ''), text, function_id FROM (
      SELECT name, format('SELECT %s AS result FROM %s', text, input), NULL::oid FROM expression
      UNION ALL SELECT format('view %s', id), pg_get_viewdef(id), NULL FROM relation WHERE relkind IN ('v', 'm')
      UNION ALL SELECT format('function %s', oid::regprocedure), pg_get_functiondef(oid), oid FROM pg_proc
        WHERE (tableoid, oid) IN (TABLE dumped) AND oid NOT IN (SELECT aggfnoid FROM pg_aggregate)
    ) AS quoted(name, text, function_id)))";

/// Returns a text of `definition` as the tenant deparses it, or NULL if it is invalid there. It changes
/// nothing.
constexpr std::string_view kReparseFunction = R"(
  CREATE FUNCTION pg_temp.reparse_definition(definition text, function_id oid) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE result text;
  BEGIN
    IF function_id IS NULL THEN
      EXECUTE 'CREATE TEMPORARY VIEW reparsed_view AS ' || definition;
      result = pg_get_viewdef(to_regclass('pg_temp.reparsed_view'));
    ELSE
      EXECUTE definition;
      result = pg_get_functiondef(function_id);
    END IF;
    RAISE 'roll back the subtransaction';
  EXCEPTION WHEN raise_exception OR syntax_error_or_access_rule_violation OR data_exception THEN RETURN result;
  END $$;)";

/// Fails with `message` and the descriptions that `quoted_query` returns at `url` but not at `other_url`.
Status check_contained(std::string_view quoted_query, const std::string& url, const std::string& other_url,
                       std::string_view message) {
  // Which names need quotes depends on the version's keywords.
  const std::string query =
      fmt::format(R"(SELECT replace(name, '"', '') FROM ({}) AS quoted(name))", quoted_query);
  ASSIGN_OR_RETURN(const std::string descriptions,
                   run_query(url, fmt::format("{} SELECT ARRAY({})::text[]", kDefinitions, query)));
  ASSIGN_OR_RETURN(const std::string missing_descriptions,
                   run_query(other_url,
                             fmt::format("{} SELECT string_agg(name, ', ' ORDER BY name) FROM "
                                         "(SELECT unnest($1::text[]) EXCEPT ({})) AS missing(name)",
                                         kDefinitions, query),
                             {descriptions}));
  if (missing_descriptions.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "{}: {}", message, missing_descriptions);
}

/// Returns the literal of a JSON object with the text of each `definition`.
StatusOr<std::string> read_definitions(const std::string& url) {
  return run_query(url,
                   fmt::format("{} {} {} SELECT quote_literal(coalesce(json_object_agg(name, text ORDER BY "
                               "name COLLATE \"C\"), '{{}}')::text) FROM definition",
                               kDeparseSettings, kDefinitions, kDeparsedDefinitions));
}

/// Texts that differ are compared again after the tenant has parsed the source's, as it did during the
/// import.
Status check_definitions(const ImportStream& stream, EquivalentDefinitions& equivalent_definitions) {
  ASSIGN_OR_RETURN(const std::string source_literal, read_definitions(stream.source_url));
  ASSIGN_OR_RETURN(const std::string tenant_literal, read_definitions(stream.tenant_url));
  const EquivalentDefinitions definitions = {source_literal, tenant_literal};
  if (definitions == equivalent_definitions) return OkStatus();
  // The transaction ends with the connection, and is rolled back.
  ASSIGN_OR_RETURN(const std::string names,
                   run_query(stream.tenant_url, fmt::format(R"(
    BEGIN; {} {} {} {}, tenant AS MATERIALIZED (TABLE definition)
    SELECT string_agg(key, ', ' ORDER BY key) FROM json_each_text({}) LEFT JOIN tenant ON key = name
    WHERE CASE WHEN name IS NULL THEN true WHEN value = text THEN false ELSE
      (pg_temp.reparse_definition(value, function_id) = text OR function_id IS NULL AND
       pg_temp.reparse_definition(pg_temp.reparse_definition(value, NULL), NULL)
         = pg_temp.reparse_definition(text, NULL)) IS NOT TRUE END)",
                                                            kDeparseSettings, kReparseFunction, kDefinitions,
                                                            kDeparsedDefinitions, source_literal)));
  if (!names.empty())
    return make_error(StatusCode::kFailedPrecondition, "the tenant lacks the source's definition of: {}",
                      names);
  equivalent_definitions = definitions;
  return OkStatus();
}

/// A subscription ignores the changes to a table that was created after it.
Status check_subscribed_tables(const ImportStream& stream) {
  ASSIGN_OR_RETURN(const std::string tables,
                   run_query(stream.source_url,
                             "SELECT coalesce(array_agg(format('%I.%I', schemaname, tablename)), '{}') "
                             "FROM pg_publication_tables WHERE pubname = $1",
                             {stream.slot_name}));
  ASSIGN_OR_RETURN(
      const std::string missing_tables,
      run_query(stream.tenant_url,
                "SELECT string_agg(name, ', ') FROM unnest($1::text[]) AS name WHERE NOT EXISTS ("
                "SELECT FROM pg_subscription_rel WHERE srrelid = to_regclass(name) AND srsubstate = 'r')",
                {tables}));
  if (missing_tables.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition,
                    "the tenant does not follow {}: run ALTER SUBSCRIPTION {} REFRESH PUBLICATION in it",
                    missing_tables, kImportSubscription);
}

}  // namespace

Status check_schema(const ImportStream& stream, EquivalentDefinitions& equivalent_definitions) {
  const std::string &source_url = stream.source_url, &tenant_url = stream.tenant_url;
  RETURN_IF_ERROR(check_followable(source_url));
  RETURN_IF_ERROR(
      check_contained(kColumns, source_url, tenant_url, "the tenant lacks these columns of the source"));
  RETURN_IF_ERROR(check_subscribed_tables(stream));
  RETURN_IF_ERROR(check_contained(kPartitions, tenant_url, source_url, "the source no longer has"));
  RETURN_IF_ERROR(check_contained(fmt::format("{} UNION ALL {}", kPartitions, kOtherObjects), source_url,
                                  tenant_url, "the tenant lacks these objects of the source"));
  return check_definitions(stream, equivalent_definitions);
}

}  // namespace baton::cli
