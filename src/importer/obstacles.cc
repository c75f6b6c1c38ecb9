#include "importer/obstacles.h"

#include <fmt/ranges.h>

#include "importer/contents.h"
#include "importer/extensions.h"
#include "importer/roles.h"
#include "importer/stream.h"
#include "importer/views.h"

namespace baton::importer {
namespace {

/// Marks the obstacles that an import without --follow does not have.
constexpr std::string_view kFollowPrefix = "cannot follow the source: ";

constexpr std::string_view kCopyQuery = R"(
  WITH dumped_relation AS (
    SELECT c.oid, relnamespace, relkind, refobjid NOTNULL AS is_of_extension
    FROM pg_class c LEFT JOIN pg_depend ON (classid, objid, deptype) = (c.tableoid, c.oid, 'e')
    WHERE relkind IN ('r', 'p', 'S') AND relpersistence <> 't' AND c.oid >= 16384
      AND (refobjid IS NULL OR c.oid IN (SELECT unnest(extconfig) FROM pg_extension WHERE extname <> 'baton')))
  SELECT DISTINCT format('the role %I of --from needs USAGE on schema %s', current_user, relnamespace::regnamespace)
    FROM dumped_relation WHERE NOT has_schema_privilege(relnamespace, 'USAGE')
  UNION ALL SELECT format('the role %I of --from needs SELECT on %s', current_user, oid::regclass)
    FROM dumped_relation WHERE NOT has_table_privilege(oid, 'SELECT')
  UNION ALL SELECT format('row-level security would hide rows of %s from the role %I of --from', oid::regclass, current_user)
    FROM dumped_relation WHERE relkind = 'r' AND NOT is_of_extension AND row_security_active(oid)
  UNION ALL SELECT format('the role %I of --from cannot read %s large objects of %s', current_user, count(*), lomowner::regrole)
    FROM pg_largeobject_metadata WHERE NOT pg_has_role(lomowner, 'USAGE') AND NOT EXISTS (
      SELECT FROM aclexplode(lomacl) WHERE privilege_type = 'SELECT' AND (grantee = 0 OR pg_has_role(grantee, 'USAGE')))
    GROUP BY lomowner
  UNION ALL SELECT format('a standby lacks the contents of the unlogged %s: import from the primary', d.oid::regclass)
    FROM dumped_relation d JOIN pg_class c ON d.oid = c.oid
    WHERE relpersistence = 'u' AND c.relkind <> 'p' AND pg_is_in_recovery()
  UNION ALL SELECT format('table %s is WITH OIDS, which PostgreSQL 12 has removed: copy needed values into a column, and '
                          'use ALTER TABLE ... SET WITHOUT OIDS', d.oid::regclass)
    FROM dumped_relation d JOIN pg_class c ON d.oid = c.oid WHERE (to_jsonb(c) ->> 'relhasoids')::bool
  UNION ALL SELECT format('its version %s is newer than the tenant''s 17', current_setting('server_version'))
    WHERE current_setting('server_version_num')::int >= 180000
  -- Versions before 16 allow this.
  UNION ALL SELECT 'since PostgreSQL 16, an inherited column is generated either in both the parent and the child or '
      'in neither, so use ALTER TABLE ... DROP EXPRESSION for: '
      || string_agg(DISTINCT format('%s.%I', inhrelid::regclass, child.attname), ', ')
    FROM pg_inherits JOIN pg_class c ON inhrelid = c.oid JOIN pg_attribute child ON attrelid = inhrelid
      JOIN pg_attribute parent ON (parent.attrelid, parent.attname) = (inhparent, child.attname)
    WHERE relpersistence <> 't' AND child.attnum > 0 AND NOT child.attisdropped
      AND to_jsonb(child) -> 'attgenerated' <> to_jsonb(parent) -> 'attgenerated' HAVING count(*) > 0)";

/// Managed services allow what a restore would refuse. The argument is the owner's name in the tenant.
constexpr std::string_view kOwnerQuery = R"(
  SELECT format('%s belongs to %I, but needs a superuser as its owner in a tenant: drop it, and create it again there',
                pg_describe_object(catalog, id, 0), rolname)
  FROM (SELECT tableoid, oid, evtowner FROM pg_event_trigger
        UNION ALL SELECT tableoid, oid, fdwowner FROM pg_foreign_data_wrapper) AS object(catalog, id, owner)
    JOIN pg_roles ON owner = pg_roles.oid
  WHERE NOT rolsuper AND {} <> 'postgres'
    AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (catalog, id, 'e')))";

/// A publication makes UPDATE and DELETE fail on a table without a replica identity.
/// Follows a definition of `followed_table` as kFollowedTables.
constexpr std::string_view kFollowQuery = R"(,
  user_table AS (SELECT * FROM followed_table WHERE relkind = 'r'),
  inspected_type(table_id, is_hashed, type_id) AS (
    -- Without a key, the subscription finds a row by comparing all its columns.
    SELECT t.oid, false, reltype FROM user_table t WHERE relpersistence = 'p' AND relreplident = 'f'
      AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = t.oid AND indisprimary AND indimmediate)
    UNION SELECT partrelid, true, atttypid FROM pg_partitioned_table
      JOIN pg_attribute ON attrelid = partrelid AND attnum = ANY (partattrs) WHERE partstrat = 'h'
    -- No catalog has the type of an expression. If it is a container, every type in its tree is inspected.
    UNION SELECT partrelid, true, (match)[1]::oid
      FROM pg_partitioned_table, regexp_matches(partexprs::text, ':[a-z_]*type(?:id)? ([0-9]+)', 'g') AS match
      WHERE partstrat = 'h' AND EXISTS (
        SELECT FROM pg_opclass c JOIN pg_type t ON opcintype = t.oid WHERE c.oid = ANY (partclass) AND typtype = 'p')
    UNION SELECT table_id, is_hashed, part FROM inspected_type JOIN pg_type ON type_id = pg_type.oid, LATERAL (
      SELECT typbasetype WHERE typtype = 'd'
      UNION ALL SELECT typelem WHERE typtype = 'b' AND typcategory = 'A'
      UNION ALL SELECT rngsubtype FROM pg_range r
        WHERE is_hashed AND type_id IN (rngtypid, (to_jsonb(r) ->> 'rngmultitypid')::oid)
      UNION ALL SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped
    ) AS parts(part))
    SELECT 'its wal_level is not logical' WHERE current_setting('wal_level') <> 'logical'
    UNION ALL SELECT format('the cutover must close the database %I, so the role %I of --from must be a superuser '
                            'or have the privileges of its owner %s', datname, current_user, datdba::regrole)
      FROM pg_database WHERE datname = current_database() AND NOT pg_has_role(datdba, 'USAGE')
    UNION ALL SELECT format('a publication needs GRANT CREATE ON DATABASE %I TO %I', current_database(), current_user)
      WHERE NOT has_database_privilege(current_database(), 'CREATE')
    UNION ALL SELECT format('publishing %s tables of another owner, such as %s, needs GRANT %s TO %I', count(*),
                            min(oid)::regclass, relowner::regrole, current_user)
      FROM followed_table WHERE NOT pg_has_role(relowner, 'USAGE') GROUP BY relowner
    UNION ALL SELECT format('the role %I of --from needs EXECUTE on %s', current_user, oid::regprocedure) FROM pg_proc
      WHERE proname ~ '^pg_(logical_emit_message|drop_replication_slot|terminate_backend)$'
        AND oid < 16384 AND NOT has_function_privilege(oid, 'EXECUTE')
    UNION ALL SELECT format('table %s needs a primary key or REPLICA IDENTITY FULL', oid::regclass)
      FROM user_table t WHERE relpersistence = 'p' AND relreplident <> 'f' AND NOT EXISTS (
        SELECT FROM pg_index WHERE indrelid = t.oid AND indisvalid AND indimmediate
          AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
    UNION ALL SELECT format('table %s needs a primary key, because the type %s has no equality',
                            table_id::regclass, type_id::regtype)
      FROM inspected_type JOIN pg_type ON type_id = pg_type.oid
      WHERE NOT is_hashed AND typtype = 'b' AND typcategory <> 'A' AND NOT EXISTS (
        SELECT FROM pg_opclass JOIN pg_am ON opcmethod = pg_am.oid
        WHERE opcdefault AND amname IN ('btree', 'hash') AND (opcintype = type_id OR opcintype IN (
          SELECT casttarget FROM pg_cast WHERE (castsource, castmethod, castcontext) = (type_id, 'b', 'i'))))
    UNION ALL SELECT format('the key of table %s has the generated column %I, which a publication omits',
                            t.oid::regclass, attname)
      FROM user_table t JOIN pg_index ON indrelid = t.oid
        JOIN pg_attribute a ON attrelid = t.oid AND attnum = ANY (indkey[:cardinality(indclass) - 1])
      WHERE to_jsonb(a) ->> 'attgenerated' <> '' AND indimmediate
        AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
    -- The hash of an enum value depends on its OID, so the copy has the rows in other partitions.
    UNION ALL SELECT format('table %s is partitioned by the hash of an enum', partrelid::regclass)
      FROM pg_partitioned_table WHERE partstrat = 'h' AND EXISTS (
        SELECT FROM pg_opclass WHERE oid = ANY (partclass) AND opcintype = 'anyenum'::regtype
        UNION ALL SELECT FROM inspected_type JOIN pg_type ON type_id = pg_type.oid
        WHERE table_id = partrelid AND typtype = 'e')
    UNION ALL SELECT format('trigger %I on %s would also fire in the tenant: give it the mode ENABLE or DISABLE '
                            'until the cutover', tgname, tgrelid::regclass)
      FROM pg_trigger JOIN user_table t ON tgrelid = t.oid
      WHERE relpersistence = 'p' AND tgenabled IN ('A', 'R')
    UNION ALL SELECT format('table %s is unlogged', oid::regclass) FROM user_table WHERE relpersistence = 'u'
    UNION ALL SELECT format('table %s forces row-level security on its owner', t.oid::regclass)
      FROM user_table t JOIN pg_roles r ON relowner = r.oid
      WHERE relrowsecurity AND relforcerowsecurity AND NOT rolsuper AND NOT rolbypassrls
    UNION ALL SELECT 'it has large objects' WHERE EXISTS (SELECT FROM pg_largeobject_metadata))";

/// Valid changes that would stop the subscription, which acts as each table's owner and parses every column.
/// Follows a definition of `followed_table` as kFollowedTables.
constexpr std::string_view kApplyQuery = R"(
  SELECT format('the subscription needs GRANT %s ON %s TO %s until the cutover', string_agg(privilege, ', '),
                oid::regclass, relowner::regrole)
    FROM followed_table, unnest('{SELECT, INSERT, UPDATE, DELETE, TRUNCATE}'::text[]) AS privilege
    WHERE relkind = 'r' AND NOT has_table_privilege(relowner, oid, privilege) GROUP BY oid, relowner
  UNION ALL SELECT format('stored values can violate the constraint %I of domain %s: validate or drop it', conname,
                          contypid::regtype)
    FROM pg_constraint WHERE contypid <> 0 AND NOT convalidated)";

/// Returns the text search configurations and dictionaries of PostgreSQL as a JSON object. Each has a
/// description, which can depend on the version, and whether it was changed after initdb. That maps 19 types
/// of tokens.
constexpr const char* kBuiltinSearchQuery = R"(
  SELECT jsonb_object_agg(name, jsonb_build_array(description, is_changed)) FROM
    (SELECT coalesce(max(xmin::text::bigint), 0) FROM pg_extension WHERE extname = 'plpgsql') AS initdb(last_xid), LATERAL (
    SELECT 'configuration ' || cfgname, string_agg(concat(maptokentype, ' ', dictname), ' ' ORDER BY maptokentype, mapseqno),
        max(m.xmin::text::bigint) > last_xid OR count(*) <> 19
      FROM pg_ts_config c LEFT JOIN pg_ts_config_map m ON mapcfg = c.oid LEFT JOIN pg_ts_dict d ON mapdict = d.oid
      WHERE c.oid < 16384 GROUP BY cfgname
    UNION ALL SELECT 'dictionary ' || dictname, dictinitoption, xmin::text::bigint > last_xid FROM pg_ts_dict WHERE oid < 16384
    ) AS object(name, description, is_changed))";

constexpr const char* kSlotQuery = R"(
  SELECT 'it has no free replication slot: raise max_replication_slots'
  FROM pg_replication_slots HAVING count(*) >= current_setting('max_replication_slots')::int)";

/// The argument is a role's name in the tenant.
constexpr std::string_view kLimitationsQuery = R"(
  SELECT 'passwords are not copied, so set them with ALTER ROLE for: ' || string_agg(quote_ident(name), ', ' ORDER BY name)
    FROM pg_roles, LATERAL (SELECT {}) AS mapped(name)
    WHERE rolcanlogin AND name NOT IN ('app', 'postgres', 'baton_agent', 'baton_reverse') HAVING count(*) > 0
  UNION ALL SELECT format('%s functions and relations in pg_catalog, such as %s, are not copied', count(*),
                          min(pg_describe_object(catalog, id, 0)))
    FROM (SELECT tableoid, oid, pronamespace FROM pg_proc UNION ALL SELECT tableoid, oid, relnamespace FROM pg_class
          WHERE relkind IN ('r', 'v')) AS object(catalog, id, namespace)
    WHERE id >= 16384 AND namespace = 'pg_catalog'::regnamespace
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (catalog, id, 'e')) HAVING count(*) > 0
  UNION ALL SELECT format('the role %I cannot read the options of the user mapping for %I on server %I, so set them in '
                          'the tenant', current_user, usename, srvname)
    FROM pg_user_mappings WHERE umoptions IS NULL AND NOT current_setting('is_superuser')::bool)";

constexpr const char* kFollowLimitationsQuery = R"(
  SELECT unnest(ARRAY[
      'a table that is created later is not published, unless it is a partition; the cutover refuses until it is',
      'the cutover cannot end the sessions of superusers; it names them, and fails if one writes meanwhile',
      CASE WHEN NOT pg_has_role('pg_signal_backend', 'USAGE') THEN format(
        'without GRANT pg_signal_backend TO %I, the cutover refuses while another role has a session', current_user) END])
  WHERE NOT current_setting('is_superuser')::bool)";

}  // namespace

void Obstacles::add_error(const Status& status) {
  if (!status.ok()) descriptions_.emplace_back(status.message());
}

void Obstacles::add_rows(const SourceDatabase& source_database, const std::string& query,
                         std::string_view prefix) {
  const auto rows = list_values(source_database, query);
  add_error(rows.status());
  if (!rows.ok()) return;
  for (const std::string& row : *rows) descriptions_.push_back(fmt::format("{}{}", prefix, row));
}

void Obstacles::add_copy_obstacles(const SourceDatabase& source_database, const RoleMap& role_map) {
  add_rows(source_database, std::string(kCopyQuery));
  add_rows(source_database, fmt::format(kOwnerQuery, role_map.make_name_expression("rolname")));
  add_error(check_no_escalation(source_database, role_map));
  add_error(read_populated_views(source_database).status());
  add_error(check_tokens_are_readable(source_database));
}

void Obstacles::add_follow_obstacles(const SourceDatabase& source_database) {
  add_rows(source_database,
           fmt::format("WITH RECURSIVE followed_table AS ({}){}", kFollowedTables, kFollowQuery),
           kFollowPrefix);
}

void Obstacles::add_slot_obstacles(const SourceDatabase& source_database) {
  add_rows(source_database, kSlotQuery, kFollowPrefix);
  add_rows(source_database, fmt::format("WITH followed_table AS ({}) {}", kFollowedTables, kApplyQuery),
           kFollowPrefix);
  // A managed service can give this right through a role instead of the attribute REPLICATION.
  add_error(
      add_context(run_statement(source_database.open_replication_session().get(), "IDENTIFY_SYSTEM").status(),
                  "the role of --from needs the right to replicate"));
}

Status Obstacles::get_status() const {
  if (descriptions_.empty()) return OkStatus();
  return make_error(StatusCode::kFailedPrecondition, "the source has these obstacles:\n  {}",
                    fmt::to_string(fmt::join(descriptions_, "\n  ")));
}

Status check_builtin_text_search(const SourceDatabase& source_database, const std::string& tenant_url) {
  ASSIGN_OR_RETURN(const std::string source_objects, run_query(source_database, kBuiltinSearchQuery));
  ASSIGN_OR_RETURN(const std::string names, run_query(tenant_url,
                                                      fmt::format(R"(
    SELECT string_agg(key, ', ') FROM jsonb_each($1) AS source JOIN jsonb_each(({})) AS tenant USING (key)
    WHERE source.value -> 0 <> tenant.value -> 0 AND 'true' IN (source.value ->> 1, tenant.value ->> 1))",
                                                                  kBuiltinSearchQuery),
                                                      {source_objects}));
  if (names.empty()) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "the built-in text search {} differs between the source and the tenant, and no dump has its "
      "changes: undo them, and use a changed copy instead",
      names);
}

StatusOr<bool> may_refuse_schema(const SourceDatabase& source_database) {
  ASSIGN_OR_RETURN(const std::string result, run_query(source_database, R"(
    SELECT EXISTS (SELECT FROM pg_extension LEFT JOIN pg_available_extensions ON extname = name
                   WHERE extname NOT IN ('plpgsql', 'baton') AND (is_older OR extversion <> default_version))
      OR (is_older OR EXISTS (SELECT FROM pg_class WHERE NOT relispopulated))
        AND EXISTS (SELECT FROM pg_class WHERE relkind = 'm' AND relispopulated)
        AND EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND probin ISNULL)
    FROM (SELECT current_setting('server_version_num')::int < 170000) AS server(is_older))"));
  return result == "t";
}

StatusOr<std::vector<std::string>> list_limitations(const SourceDatabase& source_database,
                                                    const RoleMap& role_map, bool follows_source) {
  std::string query = fmt::format(kLimitationsQuery, role_map.make_name_expression("rolname"));
  if (follows_source) query += fmt::format(" UNION ALL {}", kFollowLimitationsQuery);
  ASSIGN_OR_RETURN(std::vector<std::string> limitations, list_values(source_database, query));
  std::erase(limitations, "");
  ASSIGN_OR_RETURN(const auto tables, list_filtered_extension_tables(source_database));
  for (const std::string& table : tables)
    limitations.push_back(
        fmt::format("{} gets only the rows that row-level security shows the role of --from", table));
  for (const auto& [source_name, tenant_name] : role_map.get_names()) {
    limitations.push_back(
        fmt::format("the role {} is named {} in the tenant, but not in strings or function bodies",
                    source_name, tenant_name));
  }
  return limitations;
}

}  // namespace baton::importer
