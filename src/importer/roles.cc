#include "importer/roles.h"

#include <absl/strings/strip.h>

#include "common/ids.h"

namespace baton::importer {
namespace {

static_assert(kOwnerRole == "app" && kAdminRole == "postgres" && kAgentRole == "baton_agent");

/// Precedes each query on the source. `used_role` has the roles that the database refers to, and their
/// members. The source's role `app` becomes the tenant's only if it is one of them, or reaches data through
/// PUBLIC or a predefined role. The argument is a role's name in the tenant.
constexpr std::string_view kDefinitions = R"(
  WITH RECURSIVE source AS (
    SELECT oid, datdba, datacl, datconnlimit FROM pg_database WHERE datname = current_database()),
  mapped_role AS (
    SELECT oid, {} AS rolname, rolsuper, rolinherit, rolcreaterole, rolcreatedb, rolcanlogin, rolreplication,
      rolbypassrls, rolconnlimit, rolvaliduntil
    FROM pg_roles),
  used_role(oid) AS (
    (SELECT refobjid FROM pg_shdepend, source
     WHERE refclassid = 'pg_authid'::regclass
       AND (dbid = source.oid OR classid = 'pg_database'::regclass AND objid = source.oid)
     UNION SELECT setrole FROM pg_db_role_setting, source WHERE setdatabase = source.oid
     -- pg_shdepend never lists the initial superuser.
     UNION SELECT 10::oid
     UNION SELECT r.oid FROM mapped_role r, source
       WHERE rolname = 'app' AND rolcanlogin AND has_database_privilege(r.oid, source.oid, 'CONNECT')
       -- Every tenant has this role, so there it counts only if joining the owners would bypass row-level security.
       AND (NOT EXISTS (SELECT FROM pg_extension WHERE extname = 'baton') OR EXISTS (
         SELECT FROM pg_class JOIN pg_roles o ON relowner = o.oid WHERE relrowsecurity AND NOT o.rolsuper))
       AND EXISTS (
         SELECT FROM (
           SELECT tableoid, oid FROM pg_class c WHERE oid >= 16384 AND relpersistence <> 't' AND CASE
             WHEN relkind IN ('r', 'p', 'v', 'm', 'f') THEN has_any_column_privilege(r.oid, c.oid, 'SELECT, INSERT, UPDATE') END
           UNION ALL SELECT tableoid, oid FROM pg_proc p WHERE oid >= 16384 AND prosecdef
             AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
             AND has_function_privilege(r.oid, p.oid, 'EXECUTE')) AS usable(catalog, id)
         WHERE NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (catalog, id, 'e'))))
    UNION SELECT member FROM pg_auth_members JOIN used_role ON roleid = used_role.oid),
  copied_role AS (
    SELECT * FROM mapped_role
    WHERE rolname !~ '^pg_' AND rolname NOT IN ('baton_agent', 'baton_reverse')
      AND (rolname <> 'app' OR oid IN (TABLE used_role))),
  ordinary_grantor(oid, name) AS (SELECT oid, rolname FROM copied_role WHERE NOT rolsuper AND rolname <> 'postgres'))";

/// Managed services have a role `postgres` that is no superuser. Returns whatever acts with its privileges,
/// unless that is a view over tables that it may use and that have no row-level security.
constexpr std::string_view kEscalationQuery = R"(
  SELECT string_agg(description, ', ')
  FROM mapped_role owner, LATERAL (
    SELECT pg_describe_object(tableoid, oid, 0) FROM pg_proc WHERE proowner = owner.oid AND prosecdef
      -- An import drops the write guard of an earlier cutover.
      AND (pronamespace, proname, pronargs) IS DISTINCT FROM (to_regnamespace('baton_write_block')::oid, 'refuse_write', 0)
    UNION SELECT pg_describe_object(c.tableoid, c.oid, 0) FROM pg_class c JOIN pg_rewrite ON ev_class = c.oid
      WHERE relowner = owner.oid AND NOT owner.rolbypassrls AND EXISTS (
        SELECT FROM pg_class WHERE relrowsecurity
          AND (relforcerowsecurity OR NOT pg_has_role(owner.oid, relowner, 'USAGE')))
    UNION SELECT pg_describe_object(c.tableoid, c.oid, 0) FROM pg_class c JOIN pg_rewrite ON ev_class = c.oid,
        regexp_matches(ev_action, ':relid ([0-9]+)', 'g') AS match JOIN pg_class used ON used.oid = (match)[1]::oid
      WHERE c.relowner = owner.oid AND used.oid <> c.oid AND EXISTS (
        SELECT FROM unnest('{SELECT, INSERT, UPDATE, DELETE}'::text[]) AS privilege
        WHERE NOT has_table_privilege(owner.oid, used.oid, privilege)
          AND (privilege = 'SELECT' OR c.relkind <> 'm' AND c.relacl NOTNULL AND used.relkind IN ('r', 'p', 'f')))
    -- An index and a materialized view call functions as their owner.
    UNION SELECT pg_describe_object(c.tableoid, c.oid, 0) FROM pg_class c LEFT JOIN pg_rewrite r ON ev_class = c.oid
        JOIN pg_depend ON (classid, objid) IN ((c.tableoid, c.oid), (r.tableoid, r.oid))
        JOIN pg_proc p ON (refclassid, refobjid) = (p.tableoid, p.oid) JOIN pg_roles author ON proowner = author.oid
      WHERE relowner = owner.oid AND relkind IN ('i', 'm') AND proowner <> owner.oid AND NOT author.rolsuper
    UNION SELECT 'role ' || rolname FROM pg_auth_members JOIN copied_role ON member = copied_role.oid
      WHERE roleid = owner.oid AND NOT rolsuper) AS dependent(description)
  WHERE rolname = 'postgres' AND NOT rolsuper)";

/// These four return rows of a step number and a statement. In the first two, $1 is the tenant's name.
constexpr std::string_view kRoleStatements = R"(
  SELECT 1, format('CREATE ROLE %I %sSUPERUSER %sINHERIT %sCREATEROLE %sCREATEDB %sLOGIN %sREPLICATION '
                   '%sBYPASSRLS CONNECTION LIMIT %s %s', rolname,
                   CASE WHEN NOT rolsuper THEN 'NO' END, CASE WHEN NOT rolinherit THEN 'NO' END,
                   CASE WHEN NOT rolcreaterole THEN 'NO' END, CASE WHEN NOT rolcreatedb THEN 'NO' END,
                   CASE WHEN NOT rolcanlogin THEN 'NO' END, CASE WHEN NOT rolreplication THEN 'NO' END,
                   CASE WHEN NOT rolbypassrls THEN 'NO' END, rolconnlimit,
                   'VALID UNTIL ' || quote_literal(to_jsonb(rolvaliduntil) #>> '{}'))
    FROM copied_role WHERE rolname NOT IN ('app', 'postgres')
  UNION ALL
  SELECT 1, format('ALTER ROLE app %sINHERIT %sBYPASSRLS', CASE WHEN NOT (rolinherit OR rolsuper) THEN 'NO' END,
                   CASE WHEN NOT (rolbypassrls OR rolsuper) THEN 'NO' END)
    FROM copied_role WHERE rolname = 'app'
  UNION ALL
  SELECT 1, format('ALTER ROLE app %sCREATEROLE %sCREATEDB %sREPLICATION CONNECTION LIMIT %s',
                   CASE WHEN NOT rolcreaterole THEN 'NO' END, CASE WHEN NOT rolcreatedb THEN 'NO' END,
                   CASE WHEN NOT rolreplication THEN 'NO' END, rolconnlimit)
    FROM copied_role WHERE rolname = 'app' AND NOT rolsuper
  UNION ALL
  -- REVOKE removes only the grants of its own role, and a grantor needs its own membership first. Before PostgreSQL 16,
  -- a grantor can lack that, and a membership has neither of the last two options.
  (WITH RECURSIVE membership AS (
      SELECT roleid, member, rolname, admin_option, (SELECT oid FROM ordinary_grantor WHERE oid = grantor) AS grantor,
        coalesce((to_jsonb(m) ->> 'inherit_option')::bool, rolinherit) AS inherit_option,
        coalesce((to_jsonb(m) ->> 'set_option')::bool, true) AS set_option
      FROM pg_auth_members m JOIN copied_role ON member = copied_role.oid
      WHERE roleid IN (SELECT oid FROM copied_role) OR pg_get_userbyid(roleid) ~ '^pg_'),
    administrator(role_id, id, depth) AS (
      SELECT roleid, member, 1 FROM membership m WHERE admin_option AND NOT EXISTS (
        SELECT FROM membership WHERE (roleid, member) = (m.roleid, m.grantor) AND admin_option AND member <> m.member)
      UNION SELECT roleid, member, depth + 1 FROM administrator JOIN membership ON (roleid, grantor) = (role_id, id)
        WHERE admin_option AND depth < 99)
    SELECT 2 + coalesce(grantor_depth, 0) / 100.0,
      format('GRANT %I TO %I WITH ADMIN %s, INHERIT %s, SET %s %s', (SELECT rolname FROM mapped_role WHERE oid = roleid),
             rolname, bool_or(admin_option)::text, bool_or(inherit_option)::text, bool_or(set_option)::text, grantor_clause)
    FROM membership m LEFT JOIN LATERAL (
      SELECT min(depth), 'GRANTED BY ' || quote_ident(name) FROM administrator JOIN ordinary_grantor ON id = oid
      WHERE (role_id, id) = (m.roleid, m.grantor) AND id <> m.member GROUP BY name) AS chain(grantor_depth, grantor_clause) ON true
    GROUP BY roleid, rolname, grantor_depth, grantor_clause)
  UNION ALL
  -- A superuser's database stays with the default role, unless the source has its own use for that role.
  SELECT 3, format('ALTER DATABASE %I OWNER TO %I', $1::text, rolname)
    FROM source JOIN copied_role ON datdba = copied_role.oid
    WHERE NOT rolsuper OR EXISTS (SELECT FROM copied_role WHERE rolname = 'app' AND NOT rolsuper)
  UNION ALL
  -- The function of a generated column or a materialized view can read a custom parameter.
  SELECT 4, format('INSERT INTO pg_db_role_setting SELECT oid, 0, %L FROM pg_database WHERE datname = %L',
                   array_agg(setting), $1::text)
    FROM source JOIN pg_db_role_setting ON (setdatabase, setrole) = (source.oid, 0), unnest(setconfig) AS setting
    WHERE setting ~ '^[^=]*[.]' AND setting !~ '^baton(_import)?[.]' HAVING count(*) > 0)";

constexpr std::string_view kDatabaseStatements = R"(
  SELECT 1, format('REVOKE ALL ON DATABASE %I FROM PUBLIC', $1::text) FROM source WHERE datacl IS NOT NULL
  UNION ALL
  -- A grantor acts after it has its own grant option.
  SELECT 2 + CASE WHEN name ISNULL THEN 0 WHEN is_grantable THEN ordinal / 1e6 ELSE 0.9 END,
      format('SET LOCAL ROLE %s; GRANT %s ON DATABASE %I TO %s %s; RESET ROLE', coalesce(quote_ident(name), 'NONE'),
             privilege_type, $1::text, coalesce(quote_ident(rolname), 'PUBLIC'),
             CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
    FROM source CROSS JOIN aclexplode(datacl) WITH ORDINALITY AS item(grantor, grantee, privilege_type, is_grantable, ordinal)
      LEFT JOIN copied_role ON grantee = copied_role.oid
      LEFT JOIN ordinary_grantor ON grantor = ordinary_grantor.oid AND grantor <> datdba
    WHERE grantee = 0 OR rolname IS NOT NULL
  UNION ALL
  SELECT 2, format('COMMENT ON DATABASE %I IS %L', $1::text, shobj_description(oid, 'pg_database')) FROM source
  UNION ALL
  -- The script of an extension such as postgis_topology has set parameters of the database.
  SELECT 1, 'DELETE FROM pg_db_role_setting WHERE setrole = 0'
  UNION ALL
  -- ALTER ROLE ... SET would need different quoting for each parameter that is a list.
  SELECT 3, format('INSERT INTO pg_db_role_setting SELECT %s, %L::regrole, %L FROM pg_database WHERE datname = %L',
                   CASE setdatabase WHEN 0 THEN '0' ELSE 'oid' END, coalesce(quote_ident(rolname), '-'),
                   settings, $1::text)
    FROM source, pg_db_role_setting LEFT JOIN copied_role ON setrole = copied_role.oid,
      -- These settings are the write block of an earlier cutover.
      LATERAL (SELECT ARRAY(SELECT setting FROM unnest(setconfig) AS setting WHERE setting !~ '^baton_import[.]'
        AND (setrole, setdatabase, datconnlimit, setting) <> (0, source.oid, 0, 'default_transaction_read_only=on')))
        AS copied(settings)
    WHERE setdatabase IN (0, source.oid) AND (setrole = 0 OR rolname IS NOT NULL) AND settings <> '{}')";

/// A dump omits the privileges in information_schema, whose views depend on the version.
constexpr std::string_view kInformationSchemaStatements = R"(
  SELECT step, format('BEGIN %s; EXCEPTION WHEN undefined_table THEN END', statement)
  FROM (SELECT oid::regclass::text, relowner, relacl FROM pg_class WHERE relnamespace = to_regnamespace('information_schema')
        UNION ALL SELECT 'SCHEMA information_schema', nspowner, nspacl FROM pg_namespace
          WHERE nspname = 'information_schema') AS object(name, owner, items), LATERAL (
    SELECT 1, format('REVOKE ALL ON %s FROM PUBLIC', name)
    UNION ALL SELECT 2, format('GRANT %s ON %s TO %s %s', privilege_type, name, coalesce(quote_ident(rolname), 'PUBLIC'),
                               CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
      FROM aclexplode(nullif(items::text, '{}')::aclitem[]) LEFT JOIN copied_role ON grantee = copied_role.oid
      WHERE grantee = 0 OR grantee <> owner AND rolname NOTNULL) AS statements(step, statement)
  WHERE items NOTNULL)";

/// Needs PostgreSQL 15. A parameter that PostgreSQL has since removed needs no privilege.
constexpr std::string_view kParameterStatements = R"(
  SELECT CASE WHEN name ISNULL THEN 0 WHEN is_grantable THEN ordinal / 1e6 ELSE 1 END,
      format('BEGIN SET LOCAL ROLE %s; GRANT %s ON PARAMETER %I TO %s %s; RESET ROLE; '
             'EXCEPTION WHEN invalid_name OR undefined_object THEN END', coalesce(quote_ident(name), 'NONE'),
             privilege_type, parname, coalesce(quote_ident(rolname), 'PUBLIC'),
             CASE WHEN is_grantable THEN 'WITH GRANT OPTION' END)
    FROM pg_parameter_acl
      CROSS JOIN aclexplode(paracl) WITH ORDINALITY AS item(grantor, grantee, privilege_type, is_grantable, ordinal)
      LEFT JOIN copied_role ON grantee = copied_role.oid LEFT JOIN ordinary_grantor ON grantor = ordinary_grantor.oid
    WHERE (grantee = 0 OR NOT rolsuper))";

/// Runs on the tenant, and gives the default role access to all imported data without making it a superuser.
/// It joins the ordinary owners. On the objects of the others it gets every privilege but TRIGGER, which
/// would run its code as their users, and those that would bypass row-level security.
constexpr std::string_view kDefaultRoleScript = R"(
  DO $$ DECLARE statement text; BEGIN FOR statement IN
    WITH RECURSIVE ordinary_role AS (
      SELECT oid FROM pg_roles r WHERE rolname !~ '^pg_' AND NOT EXISTS (
        SELECT FROM pg_roles p WHERE pg_has_role(r.oid, p.oid, 'MEMBER')
          AND (p.rolsuper OR p.rolbypassrls OR p.rolreplication OR p.rolname = 'app'
               OR p.rolname ~ '^pg_' AND p.rolname <> 'pg_database_owner'))),
    user_schema AS (
      SELECT tableoid, * FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$|baton$)'),
    -- A query applies only the policies of the table that it names, not those of its parents or children.
    secured_family(id) AS (
      SELECT oid FROM pg_class WHERE relrowsecurity
      UNION SELECT CASE id WHEN inhrelid THEN inhparent ELSE inhrelid END
        FROM secured_family JOIN pg_inherits ON id IN (inhrelid, inhparent)),
    -- pg_depend omits the references to system objects.
    view_reference(view_id, kind, id) AS (
      SELECT ev_class, replace((match)[1], 'op', ''), (match)[2]::oid
      FROM pg_rewrite JOIN pg_class c ON ev_class = c.oid,
        regexp_matches(ev_action, ':(relid|funcid|opfuncid) ([0-9]+)', 'g') AS match
      WHERE c.oid >= 16384),
    view_input(view_id, kind, id, is_stored) AS (
      SELECT oid, 'relid' COLLATE "C", oid, false FROM pg_class WHERE oid IN (SELECT view_id FROM view_reference)
      UNION SELECT i.view_id, r.kind, r.id, is_stored OR relkind = 'm'
        FROM view_input i JOIN view_reference r ON (i.kind, i.id) = ('relid', r.view_id)
          JOIN pg_class c ON r.view_id = c.oid),
    -- A view or rule uses relations as its owner. A materialized view has also run functions as its owner.
    unsafe_relation(id) AS (
      SELECT id FROM secured_family JOIN pg_class ON id = oid WHERE NOT relrowsecurity
      UNION SELECT view_id FROM view_input JOIN pg_class v ON view_id = v.oid
        WHERE (NOT EXISTS (SELECT FROM pg_options_to_table(reloptions)
                           WHERE CASE option_name WHEN 'security_invoker' THEN option_value::bool END)
               OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = view_id AND ev_type <> '1'))
          AND CASE kind
            WHEN 'funcid' THEN is_stored AND EXISTS (
              SELECT FROM pg_proc WHERE oid = id AND (provolatile = 'v' OR provolatile = 's' AND oid >= 16384)
                AND (EXISTS (TABLE secured_family) OR NOT has_function_privilege('public', oid, 'EXECUTE')))
            ELSE id IN (TABLE secured_family) OR EXISTS (
              SELECT FROM pg_class c WHERE oid = id
                AND (is_stored AND oid < 16384 OR NOT has_table_privilege('public', oid, 'SELECT'))
                AND (relnamespace NOT IN (SELECT oid FROM user_schema) OR EXISTS (
                  SELECT FROM pg_depend WHERE (classid, objid, deptype) = (c.tableoid, c.oid, 'e')))) END),
    object(catalog, id, owner, privileges) AS (
      SELECT tableoid, oid, nspowner, format('ALL ON SCHEMA %I', nspname) FROM user_schema
      UNION ALL SELECT tableoid, oid, relowner,
          CASE WHEN relkind = 'S' THEN 'ALL ON SEQUENCE '
            WHEN oid IN (TABLE unsafe_relation) THEN NULL
            WHEN relrowsecurity THEN 'SELECT, INSERT, UPDATE, DELETE, MAINTAIN ON '
            ELSE 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, MAINTAIN ON ' END || oid::regclass
        FROM pg_class
        WHERE relkind IN ('r', 'p', 'v', 'm', 'f', 'S') AND relnamespace IN (SELECT oid FROM user_schema)
      UNION ALL SELECT tableoid, oid, proowner, NULL FROM pg_proc
      UNION ALL SELECT tableoid, oid, typowner, NULL FROM pg_type
      UNION ALL SELECT tableoid, oid, lomowner, 'ALL ON LARGE OBJECT ' || oid FROM pg_largeobject_metadata
      UNION ALL SELECT tableoid, oid, datdba, format('ALL ON DATABASE %I', datname) FROM pg_database
        WHERE datname = current_database())
    SELECT format('GRANT %s TO app WITH ADMIN true, INHERIT %2$s, SET %2$s', oid::regrole,
                  (oid IN (SELECT owner FROM object))::text)
      FROM ordinary_role
    UNION ALL
    SELECT format('GRANT %s TO app', privileges) FROM object
      WHERE privileges IS NOT NULL AND owner NOT IN (TABLE ordinary_role)
        AND owner NOT IN ('app'::regrole, 'pg_database_owner'::regrole)
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = (catalog, id, 'e'))
    ORDER BY 1
  LOOP EXECUTE statement; END LOOP; END $$)";

/// Follows kDefinitions. Returns rows of an object, a property and its value. $1 is the ignored role.
constexpr std::string_view kRoleObjectsQuery = R"(,
  named_role AS (SELECT * FROM mapped_role WHERE oid IN (SELECT oid FROM copied_role) OR rolname = 'app'),
  compared_role AS (SELECT * FROM named_role WHERE rolname NOT IN ('postgres', $1)),
  limited_role(oid, name) AS (
    SELECT oid, quote_ident(rolname) FROM compared_role WHERE NOT rolsuper UNION ALL SELECT 0, 'PUBLIC')
  SELECT format('role %I', rolname), key, value FROM compared_role r, jsonb_each_text(to_jsonb(r))
    WHERE key <> 'oid' AND value NOTNULL AND (key, value) <> ('rolvaliduntil', 'infinity')
      AND (rolname <> 'app' OR key NOT IN ('rolcanlogin', 'rolvaliduntil'))
  UNION ALL SELECT format('GRANT %I TO %I', (SELECT rolname FROM mapped_role WHERE oid = roleid), rolname),
      'the membership',
      format('ADMIN %s, INHERIT %s, SET %s', bool_or(admin_option),
             bool_or(coalesce((to_jsonb(m) ->> 'inherit_option')::bool, rolinherit)),
             bool_or(coalesce((to_jsonb(m) ->> 'set_option')::bool, true)))
    FROM pg_auth_members m JOIN compared_role ON member = compared_role.oid GROUP BY roleid, rolname
  UNION ALL SELECT 'the database', 'the owner', coalesce(name, 'a superuser or the default role')
    FROM source LEFT JOIN limited_role ON datdba = limited_role.oid
  UNION ALL SELECT format('GRANT %s%s ON the database TO %s', privilege_type,
                          CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END, name), '', ''
    FROM source, aclexplode(nullif(coalesce(datacl, acldefault('d', datdba))::text, '{}')::aclitem[])
      JOIN limited_role ON grantee = limited_role.oid WHERE grantee <> datdba
  -- The cutover itself sets the excluded parameters.
  UNION ALL SELECT format('setting %s of %s%s', name, coalesce('role ' || quote_ident(rolname), 'all roles'),
                          CASE WHEN setdatabase <> 0 THEN ' in the database' END), 'value', substr(setting, length(name) + 2)
    FROM source, pg_db_role_setting LEFT JOIN named_role ON setrole = named_role.oid,
      unnest(setconfig) AS setting, lower(split_part(setting, '=', 1)) AS name
    WHERE setdatabase IN (0, source.oid) AND (setrole = 0 OR rolname <> $1) AND name !~ '^baton_import[.]'
      AND (setrole, setdatabase, name) <> (0, source.oid, 'default_transaction_read_only'))";

/// Follows kRoleObjectsQuery.
constexpr std::string_view kParameterPrivileges = R"(
  UNION ALL SELECT format('GRANT %s%s ON parameter %s TO %s', privilege_type,
                          CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END, parname, name), '', ''
    FROM pg_parameter_acl, aclexplode(paracl) JOIN limited_role ON grantee = limited_role.oid
    WHERE parname ~ '[.]' OR parname = ANY ($2::text[]))";
constexpr int kParameterPrivilegesVersion = 150000;

std::string make_definitions(const RoleMap& role_map) {
  return fmt::format(kDefinitions, role_map.make_name_expression("rolname"));
}

StatusOr<std::string> find_escalations(const SourceDatabase& source_database, const RoleMap& role_map) {
  return run_query(source_database, fmt::format("{} {}", make_definitions(role_map), kEscalationQuery));
}

/// Returns a query whose result is one DO statement.
std::string make_script_query(std::string_view statements, const RoleMap& role_map) {
  return fmt::format(
      "{} SELECT 'DO ' || quote_literal(concat('BEGIN ', string_agg(statement || ';', ' ' ORDER BY step), "
      "' END')) FROM ({}) AS script(step, statement)",
      make_definitions(role_map), statements);
}

}  // namespace

Status avoid_escalation(const SourceDatabase& source_database, RoleMap& role_map) {
  ASSIGN_OR_RETURN(const std::string dependents, find_escalations(source_database, role_map));
  if (dependents.empty()) return OkStatus();
  ASSIGN_OR_RETURN(const std::string name, run_query(source_database, make_definitions(role_map) + R"(
    SELECT CASE count(*) WHEN 0 THEN 'app' ELSE 'source_postgres' END FROM mapped_role WHERE rolname = 'app')"));
  role_map.add_role(std::string(kAdminRole), name);
  return OkStatus();
}

Status check_no_escalation(const SourceDatabase& source_database, const RoleMap& role_map) {
  ASSIGN_OR_RETURN(const std::string dependents, find_escalations(source_database, role_map));
  if (dependents.empty()) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "the role postgres is a superuser in a tenant but not in the source, so these would "
      "bypass privileges or row-level security: {}. Change their owner, or revoke the membership",
      dependents);
}

StatusOr<bool> has_limited_default_role(PGconn* source, const RoleMap& role_map) {
  ASSIGN_OR_RETURN(
      const std::string name,
      run_query(source,
                fmt::format("{} SELECT rolname FROM copied_role WHERE rolname = 'app' AND NOT rolsuper",
                            make_definitions(role_map))));
  return !name.empty();
}

StatusOr<RoleScripts> read_role_scripts(const SourceDatabase& source_database, const std::string& tenant_name,
                                        const RoleMap& role_map) {
  ASSIGN_OR_RETURN(const Session source, source_database.open_session());
  // A name can be a keyword in the tenant's version only.
  RETURN_IF_ERROR(run_statement(source.get(), "SET quote_all_identifiers = on").status());
  RoleScripts scripts;
  ASSIGN_OR_RETURN(scripts.before_restore,
                   run_query(source.get(), make_script_query(kRoleStatements, role_map), {tenant_name}));
  ASSIGN_OR_RETURN(scripts.is_default_role_limited, has_limited_default_role(source.get(), role_map));
  if (!scripts.is_default_role_limited) scripts.after_restore.emplace_back(kDefaultRoleScript);
  if (PQserverVersion(source.get()) >= kParameterPrivilegesVersion) {
    ASSIGN_OR_RETURN(scripts.after_restore.emplace_back(),
                     run_query(source.get(), make_script_query(kParameterStatements, role_map)));
  }
  ASSIGN_OR_RETURN(scripts.after_restore.emplace_back(),
                   run_query(source.get(), make_script_query(kInformationSchemaStatements, role_map)));
  // The settings come last, because they apply to the import's later connections.
  ASSIGN_OR_RETURN(scripts.after_restore.emplace_back(),
                   run_query(source.get(), make_script_query(kDatabaseStatements, role_map), {tenant_name}));
  return scripts;
}

StatusOr<SchemaObjects> read_role_objects(PGconn* session, const RoleFilter& filter) {
  std::string query = fmt::format("{} {}", make_definitions(filter.role_map), kRoleObjectsQuery);
  std::vector<std::string> parameters = {filter.ignored_role};
  if (PQserverVersion(session) >= kParameterPrivilegesVersion) {
    query += kParameterPrivileges;
    parameters.push_back(filter.parameter_names);
  }
  ASSIGN_OR_RETURN(const QueryResult rows, run_statement(session, query, parameters));
  SchemaObjects objects;
  for (int row = 0; row < PQntuples(rows.get()); ++row)
    objects[PQgetvalue(rows.get(), row, 0)].properties[PQgetvalue(rows.get(), row, 1)] =
        PQgetvalue(rows.get(), row, 2);
  return objects;
}

std::optional<std::string> get_default_setting_name(const std::string& object_name) {
  absl::string_view name = object_name;
  if (!absl::ConsumePrefix(&name, "setting ") || !absl::ConsumeSuffix(&name, " of all roles in the database"))
    return std::nullopt;
  return std::string(name);
}

}  // namespace baton::importer
