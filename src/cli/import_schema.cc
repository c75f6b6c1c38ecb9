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
  UNION ALL SELECT format('trigger %I on %s', tgname, id) FROM pg_trigger JOIN relation ON tgrelid = id
    WHERE NOT tgisinternal
  UNION ALL SELECT format('policy %I on %s', polname, id) FROM pg_policy JOIN relation ON polrelid = id
  UNION ALL SELECT format('row-level security on %s', id) FROM pg_class JOIN relation ON oid = id
    WHERE relrowsecurity
  UNION ALL SELECT format('value %L of %s', enumlabel, enumtypid::regtype) FROM pg_enum
    WHERE ('pg_type'::regclass, enumtypid) IN (TABLE dumped)
  -- The two databases can have different encodings.
  UNION ALL SELECT format('function %s with body digest %s', oid::regprocedure,
                          left(md5(regexp_replace(prosrc COLLATE "C", '[^ -~]', '', 'g')), 8))
    FROM pg_proc WHERE (tableoid, oid) IN (TABLE dumped))";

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

Status check_schema(const ImportStream& stream) {
  const std::string &source_url = stream.source_url, &tenant_url = stream.tenant_url;
  RETURN_IF_ERROR(check_followable(source_url));
  RETURN_IF_ERROR(
      check_contained(kColumns, source_url, tenant_url, "the tenant lacks these columns of the source"));
  RETURN_IF_ERROR(check_subscribed_tables(stream));
  RETURN_IF_ERROR(check_contained(kPartitions, tenant_url, source_url, "the source no longer has"));
  return check_contained(fmt::format("{} UNION ALL {}", kPartitions, kOtherObjects), source_url, tenant_url,
                         "the tenant lacks these objects of the source");
}

}  // namespace baton::cli
