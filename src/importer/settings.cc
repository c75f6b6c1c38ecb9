#include "importer/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "importer/contents.h"
#include "importer/schema.h"

namespace baton::importer {
namespace {

/// Returns the parameters of PostgreSQL and of the bundled extensions that affect results, and the custom
/// ones that a function or view names. No catalog lists the custom parameters of a server's configuration.
constexpr const char* kParameterNamesQuery = R"(
  SELECT unnest('{timezone, timezone_abbreviations, datestyle, intervalstyle, default_text_search_config,
    extra_float_digits, bytea_output, xmlbinary, xmloption, lc_monetary, lc_numeric, lc_time, array_nulls,
    standard_conforming_strings, backslash_quote, transform_null_equals, quote_all_identifiers,
    gin_fuzzy_search_limit, plpgsql.variable_conflict, pg_trgm.similarity_threshold,
    pg_trgm.word_similarity_threshold, pg_trgm.strict_word_similarity_threshold, hnsw.ef_search, hnsw.iterative_scan,
    hnsw.max_scan_tuples, ivfflat.probes, ivfflat.iterative_scan, ivfflat.max_probes}'::text[])
  UNION SELECT lower((match)[1]) FROM (
      SELECT CASE WHEN to_jsonb(p) ->> 'prosqlbody' ~ ':funcid (2077|3294) ' THEN pg_get_functiondef(oid) ELSE prosrc END
        FROM pg_proc p WHERE oid >= 16384
      UNION ALL SELECT pg_get_ruledef(oid) FROM pg_rewrite WHERE oid >= 16384 AND ev_action::text ~ ':funcid (2077|3294) '
    ) AS definition(text), regexp_matches(text, $$current_setting"? *[(][[:space:]]*'+([[:alnum:]_]+[.][[:alnum:]_.]+)'$$, 'gi') AS match
    WHERE (match)[1] !~* '^baton(_import)?[.]')";

/// Returns the value of the parameter $1, unless it is an extension's default, and whether the role and the
/// database set it. A custom value that RESET would change is of a login trigger, and counts as the role's.
constexpr const char* kSourceValueQuery = R"(
  SELECT CASE WHEN $1 !~ '[.]' OR source IS DISTINCT FROM 'default' THEN current_setting($1, true) END,
    source IS DISTINCT FROM 'client' AND EXISTS (
      SELECT FROM pg_db_role_setting JOIN pg_roles r ON setrole = r.oid JOIN pg_database d ON setdatabase IN (0, d.oid),
        unnest(setconfig) AS entry
      WHERE rolname = session_user AND datname = current_database() AND lower(split_part(entry, '=', 1)) = $1)
      OR CASE WHEN name ISNULL THEN current_setting($1, true) <> set_config($1, NULL, true) END,
    source IN ('database', 'global')
  FROM (SELECT) AS one_row LEFT JOIN pg_settings ON lower(name) = $1::text)";

/// Returns parameters that affect the application's sessions and jobs, but no value that the copy computes:
/// the name, the value unless it is the built-in default or the database's, and whether the role hides the
/// server's value. The session has changed some of them, so `source` is of no use.
constexpr const char* kSessionDefaultsQuery = R"(
  SELECT name, CASE WHEN reset_val <> boot_val AND is_of_database IS NOT TRUE THEN reset_val END,
    is_of_database IS NOT TRUE AND (is_of_role OR reset_val ISNULL AND NOT pg_has_role('pg_read_all_settings', 'USAGE'))
  FROM unnest('{search_path, default_transaction_isolation, default_transaction_deferrable, cron.timezone}'::text[]) AS name
    LEFT JOIN pg_settings USING (name), LATERAL (
      SELECT bool_or(setrole = 0), bool_or(setrole = r.oid)
      FROM pg_db_role_setting JOIN pg_database d ON setdatabase IN (0, d.oid), pg_roles r, unnest(setconfig) AS entry
      WHERE rolname = session_user AND datname = current_database() AND lower(split_part(entry, '=', 1)) = name
    ) AS stored(is_of_database, is_of_role)
  WHERE name !~ '^cron[.]' OR EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_cron'))";

constexpr std::array kRoleDefaultParameters = {"timezone", "datestyle", "intervalstyle",
                                               "default_text_search_config"};

/// These change how check_indexes would parse an index's expression.
constexpr std::array kParserParameters = {"array_nulls", "xmloption", "standard_conforming_strings",
                                          "backslash_quote", "transform_null_equals"};

/// The indexes with an expression that is only declared immutable: a function that is not built in, or a cast
/// through a value's text.
constexpr std::string_view kDependentIndexes = R"(
  SELECT i.* FROM pg_index i JOIN pg_class c ON indrelid = c.oid, concat(indexprs, indpred) AS tree
  WHERE c.oid >= 16384 AND relkind IN ('r', 'm') AND relispopulated AND relpersistence <> 't' AND indisvalid
    AND (tree ~ 'COERCEVIAIO' OR EXISTS (
      SELECT FROM regexp_matches(tree, ':(?:op)?funcid ([0-9]+)', 'g') AS match WHERE (match)[1]::oid >= 16384)))";

/// Returns each one's name, and two queries that hash its entries: in their binary form, which no setting
/// affects, and as text, because some types have no other. As in PostgreSQL, the expressions run as the
/// table's owner. A function can undo SET ROLE, but not SECURITY DEFINER.
constexpr std::string_view kIndexDigestsQuery = R"(
  SELECT indexrelid::regclass, format(pattern, format('record_send(%s)', entry), name, relname, predicate, relowner::regrole),
    format(pattern, entry || '::text', name, relname, predicate, relowner::regrole)
  FROM ({}) AS dependent JOIN pg_class c ON indrelid = c.oid, CAST(indrelid AS regclass) AS name,
    format('ROW(%s)', concat_ws(', ', '$2', pg_get_expr(indexprs, indrelid))) AS entry,
    coalesce(pg_get_expr(indpred, indrelid), 'true') AS predicate, concat($$
      SET LOCAL event_triggers = off;
      CREATE FUNCTION pg_temp.hash_entry(%2$s, tid) RETURNS bigint SECURITY DEFINER
        RETURN (SELECT ('x' || left(md5(%1$s), 15))::bit(60)::bigint FROM unnest(ARRAY[$1]) AS %3$I WHERE %4$s);
      ALTER FUNCTION pg_temp.hash_entry OWNER TO %5$s;
      SET TRANSACTION READ ONLY;
      SELECT sum(pg_temp.hash_entry(indexed.*, ctid)) FROM ONLY %2$s AS indexed$$) AS pattern)";

/// $1 and $2 are JSON objects with the source's values and the tenant's defaults. Returns each distinct
/// deviation from the former that a session gets, whose it is, and its parameters.
constexpr std::string_view kDeviationsQuery = R"(
  WITH RECURSIVE defined(id, name, text) AS (
    SELECT oid, lower(proname), lower(pg_get_functiondef(oid)) FROM pg_proc WHERE oid >= 16384 AND prokind = 'f' AND probin ISNULL),
  called AS (
    SELECT defined.* FROM defined JOIN pg_depend ON (refclassid, refobjid) = ('pg_proc'::regclass, id)
    WHERE classid = 'pg_class'::regclass AND objid IN (SELECT indexrelid FROM ({}) AS dependent)
    UNION SELECT defined.* FROM called JOIN defined ON strpos(called.text, defined.name) > 0),
  stored(role_id, is_of_database, name, value) AS (
    SELECT setrole, setdatabase <> 0, lower(split_part(entry, '=', 1)), substr(entry, strpos(entry, '=') + 1)
    FROM pg_db_role_setting JOIN pg_database d ON setdatabase IN (0, d.oid), unnest(setconfig) AS entry
    WHERE datname = current_database())
  SELECT * FROM (SELECT deviation, min(description), names, row_number() OVER (PARTITION BY names) AS ordinal
  FROM (SELECT 0::oid, 'the database' UNION ALL SELECT oid, 'the role ' || rolname FROM pg_roles
        WHERE (rolcanlogin OR rolname = 'app') AND oid IN (SELECT role_id FROM stored)) AS scope(id, description),
    LATERAL (
      SELECT jsonb_object_agg(key, effective_value), string_agg(key, ', ') FROM jsonb_each_text($1::jsonb) AS source,
        coalesce((SELECT s.value FROM stored s WHERE name = key AND role_id IN (0, id)
                  ORDER BY role_id DESC, is_of_database DESC LIMIT 1), $2::jsonb ->> key) AS effective_value
      WHERE effective_value IS DISTINCT FROM source.value) AS settings(deviation, names)
  WHERE deviation NOTNULL GROUP BY deviation, names) AS deviations
  -- Each of thousands of roles can have its own value of a custom parameter that no function of an index names.
  WHERE ordinal <= 10 OR names ~ '(^| )[a-z_]+(,|$)'
    OR EXISTS (SELECT FROM called, string_to_table(names, ', ') AS parameter WHERE strpos(text, parameter) > 0))";

/// Like a login, this skips an invalid value.
constexpr const char* kApplySettings = R"(
  DO $$ DECLARE setting record; BEGIN
    FOR setting IN SELECT * FROM jsonb_each_text(current_setting('baton_import.settings')::jsonb) WHERE value NOTNULL LOOP
      BEGIN PERFORM set_config(setting.key, setting.value, false); EXCEPTION WHEN OTHERS THEN END;
    END LOOP;
  END $$)";

/// Unlike a parameter of an extension, such a one can grant access.
bool is_application_parameter(const std::string& name) {
  return absl::StrContains(name, '.') &&
         std::ranges::none_of(std::array{"plpgsql.", "pg_trgm.", "hnsw.", "ivfflat."},
                              [&](std::string_view prefix) { return name.starts_with(prefix); });
}

/// Returns the parameters that the options of the connection set, also through PGOPTIONS or a service file.
std::set<std::string> list_client_parameters(const PGconn* connection) {
  std::set<std::string> names;
  for (absl::string_view word : absl::StrSplit(PQoptions(connection), absl::ByAnyChar(" \t\n\r\f\v"))) {
    if (!absl::ConsumePrefix(&word, "--")) absl::ConsumePrefix(&word, "-c");
    // The server reads a hyphen in a name as an underscore.
    names.insert(absl::StrReplaceAll(absl::AsciiStrToLower(word.substr(0, word.find('='))), {{"-", "_"}}));
  }
  return names;
}

StatusOr<bool> accepts_value(PGconn* tenant, const std::string& name, const std::string& value) {
  const Status status = run_statement(tenant, "SELECT set_config($1, $2, true)", {name, value}).status();
  if (!absl::IsInvalidArgument(status)) RETURN_IF_ERROR(status);
  return status.ok();
}

/// Returns a name of the tenant with the offsets of the source's TimeZone, such as localtime, or "".
StatusOr<std::string> find_equivalent_time_zone(PGconn* source, PGconn* tenant) {
  ASSIGN_OR_RETURN(const std::string tenant_names,
                   run_query(tenant, "SELECT array_agg(name) FROM pg_timezone_names"));
  return run_query(source, R"(
    SELECT name FROM pg_timezone_names WHERE name = ANY ($1::text[]) AND name ~ '/' AND NOT EXISTS (
      SELECT FROM generate_series(timestamptz '2040-01-01', '1900-01-01', '-5 days') AS instant
      WHERE instant AT TIME ZONE name <> instant::timestamp) LIMIT 1)",
                   {tenant_names});
}

/// Returns the qualified name of the default text search configuration, or "" if the database lacks it.
StatusOr<std::string> find_text_search_configuration(PGconn* source) {
  // The parameter's name can be unqualified.
  const StatusOr<std::string> id = run_query(
      source, "SET LOCAL search_path TO DEFAULT; SELECT pg_catalog.get_current_ts_config()::pg_catalog.oid");
  if (absl::IsInvalidArgument(id.status())) return "";
  RETURN_IF_ERROR(id.status());
  return run_query(
      source, "SELECT format('%s.%I', cfgnamespace::regnamespace, cfgname) FROM pg_ts_config WHERE oid = $1",
      {*id});
}

/// Replaces `value` by an equivalent one if the tenant needs that. Returns whether it accepts the result.
StatusOr<bool> translate_value(PGconn* source, PGconn* tenant, const std::string& name, std::string& value) {
  if (name == "default_text_search_config") {
    ASSIGN_OR_RETURN(value, find_text_search_configuration(source));
    // The dump has the configurations of the other schemas.
    if (!value.starts_with("pg_catalog.")) return true;
  }
  ASSIGN_OR_RETURN(const bool is_accepted, accepts_value(tenant, name, value));
  if (is_accepted || name != "timezone") return is_accepted;
  ASSIGN_OR_RETURN(const std::string equivalent_name, find_equivalent_time_zone(source, tenant));
  if (!equivalent_name.empty()) value = equivalent_name;
  return !equivalent_name.empty();
}

std::string format_json(const nlohmann::json& object) {
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

/// Returns the result or the error of each query of `indexes`, in a session with the settings `values`.
StatusOr<std::vector<std::string>> compute_index_digests(const std::string& tenant_url,
                                                         const std::string& snapshot_name,
                                                         const PGresult* indexes,
                                                         const nlohmann::json& values) {
  // A session caches the plans of functions, with constants that depend on its settings.
  ASSIGN_OR_RETURN(const Session tenant, open_deparse_session(tenant_url));
  RETURN_IF_ERROR(run_statement(tenant.get(), "SELECT set_config('baton_import.settings', $1, false)",
                                {format_json(values)})
                      .status());
  RETURN_IF_ERROR(run_statement(tenant.get(), kApplySettings).status());
  std::vector<std::string> digests;
  for (int row = 0; row < PQntuples(indexes); ++row) {
    StatusOr<std::string> digest;
    for (int column = 1; column < PQnfields(indexes) && !digest.ok(); ++column) {
      RETURN_IF_ERROR(begin_snapshot(tenant.get(), snapshot_name, /*is_writable=*/true));
      digest = run_query(tenant.get(), PQgetvalue(indexes, row, column));
      if (!absl::IsInvalidArgument(digest.status())) RETURN_IF_ERROR(digest.status());
      RETURN_IF_ERROR(run_statement(tenant.get(), "ROLLBACK").status());
    }
    digests.push_back(digest.ok() ? *digest : std::string(digest.status().message()));
  }
  return digests;
}

}  // namespace

void unset_client_settings() {
  for (const char* name : {"PGTZ", "PGDATESTYLE"}) unsetenv(name);
}

StatusOr<SourceSettings> SourceSettings::read(const SourceDatabase& source_database,
                                              const std::string& tenant_url) {
  SourceSettings result;
  ASSIGN_OR_RETURN(const auto names, list_values(source_database, kParameterNamesQuery));
  ASSIGN_OR_RETURN(const bool has_function_columns, has_generated_function_columns(source_database));
  ASSIGN_OR_RETURN(const Session source, source_database.open_session());
  ASSIGN_OR_RETURN(const Session tenant, open_session(tenant_url));
  ASSIGN_OR_RETURN(
      const std::string has_views_or_indexes,
      run_query(source.get(),
                fmt::format("SELECT EXISTS (SELECT FROM pg_class WHERE relkind = 'm' AND relispopulated) "
                            "OR EXISTS ({})",
                            kDependentIndexes)));
  result.has_dependent_results_ = has_function_columns || has_views_or_indexes == "t";
  const std::set<std::string> client_names = list_client_parameters(source.get());
  for (const std::string& name : names) {
    const bool is_custom = name.find('.') != std::string::npos;
    const StatusOr<QueryResult> row = run_statement(source.get(), kSourceValueQuery, {name});
    const StatusOr<QueryResult> tenant_row =
        run_statement(tenant.get(), "SELECT current_setting($1, true)", {name});
    // A function can name a parameter that only superusers can read, or that no session can set.
    if (is_custom && (absl::IsInvalidArgument(row.status()) || absl::IsInvalidArgument(tenant_row.status())))
      continue;
    RETURN_IF_ERROR(row.status());
    RETURN_IF_ERROR(tenant_row.status());
    Setting setting{.name = name,
                    .value = PQgetvalue(row->get(), 0, 0),
                    .tenant_value = PQgetvalue(tenant_row->get(), 0, 0),
                    .is_unset_in_tenant = PQgetisnull(tenant_row->get(), 0, 0) != 0,
                    .is_of_role = *PQgetvalue(row->get(), 0, 1) == 't',
                    .is_of_database = *PQgetvalue(row->get(), 0, 2) == 't'};
    if ((is_custom && setting.value.empty()) ||
        (is_application_parameter(name) && (setting.is_of_role || client_names.contains(name)))) {
      setting.value = setting.tenant_value;
      setting.is_copied = false;
      result.settings_.push_back(std::move(setting));
      continue;
    }
    ASSIGN_OR_RETURN(setting.is_available, translate_value(source.get(), tenant.get(), name, setting.value));
    if (!setting.value.empty() && (setting.is_available || !is_custom))
      result.settings_.push_back(std::move(setting));
  }
  return result;
}

StatusOr<SessionDefaults> read_session_defaults(const SourceDatabase& source_database,
                                                const std::string& tenant_url) {
  ASSIGN_OR_RETURN(const Session source, source_database.open_session());
  ASSIGN_OR_RETURN(const Session tenant, open_session(tenant_url));
  ASSIGN_OR_RETURN(const QueryResult rows, run_statement(source.get(), kSessionDefaultsQuery));
  const std::set<std::string> client_names = list_client_parameters(source.get());
  SessionDefaults defaults;
  for (int row = 0; row < PQntuples(rows.get()); ++row) {
    const std::string name = PQgetvalue(rows.get(), row, 0);
    if (*PQgetvalue(rows.get(), row, 2) == 't' || client_names.contains(name)) {
      defaults.limitations.push_back(fmt::format(
          "a session of --from does not show the source server's {}: if that sets it, use tenant set", name));
      continue;
    }
    if (PQgetisnull(rows.get(), row, 1) == 1) continue;
    const std::string value = PQgetvalue(rows.get(), row, 1);
    if (name == "default_transaction_isolation" && value == "serializable") {
      defaults.limitations.push_back(
          "the source server's default_transaction_isolation=serializable is not copied, because a replica "
          "refuses it: set it with ALTER ROLE for the roles that write, or with --set if there is no "
          "replica");
      continue;
    }
    // A setting of the tenant is stored in UTF-8, and PostgreSQL does not convert its configuration.
    if (!std::ranges::all_of(value, absl::ascii_isascii) &&
        absl::NullSafeStringView(PQparameterStatus(source.get(), "server_encoding")) != "UTF8") {
      defaults.limitations.push_back(
          fmt::format("the source server's {}={} is not copied, because it is not ASCII and the database's "
                      "encoding is not UTF8: set it with ALTER DATABASE",
                      name, value));
      continue;
    }
    bool is_available = true;
    if (name == "cron.timezone") {
      ASSIGN_OR_RETURN(is_available, accepts_value(tenant.get(), "timezone", value));
    }
    if (is_available) {
      defaults.values[name] = value;
    } else {
      defaults.limitations.push_back(fmt::format("the tenant lacks the source's {}={}", name, value));
    }
  }
  return defaults;
}

std::vector<SourceSettings::Setting> SourceSettings::list_differences() const {
  std::vector<Setting> differences;
  std::ranges::copy_if(settings_, std::back_inserter(differences), [](const Setting& setting) {
    return setting.is_available && setting.value != setting.tenant_value;
  });
  return differences;
}

std::vector<std::string> SourceSettings::list_limitations() const {
  std::vector<std::string> descriptions;
  for (const Setting& setting : settings_) {
    if (!setting.is_available) {
      descriptions.push_back(fmt::format("the tenant lacks the source's {}={}, and uses {}", setting.name,
                                         setting.value, setting.tenant_value));
    } else if (setting.is_of_role) {
      descriptions.push_back(
          fmt::format("the role of --from sets {}, which hides the value of the source's server: "
                      "if other roles need that, pass it with --set",
                      setting.name));
    }
  }
  return descriptions;
}

Status SourceSettings::check_availability(bool ignores_locale) const {
  for (const Setting& setting : settings_) {
    if (setting.is_available || !has_dependent_results_ ||
        (ignores_locale && setting.name.starts_with("lc_")))
      continue;
    return make_error(
        StatusCode::kFailedPrecondition,
        "the materialized views, generated columns or indexes can need the source's {0}={1}, which "
        "the tenant lacks: add options=--{0}%3DVALUE to the URL of --from",
        setting.name, setting.value);
  }
  return OkStatus();
}

std::map<std::string, std::string> SourceSettings::list_server_values() const {
  std::map<std::string, std::string> values;
  for (const Setting& setting : list_differences()) {
    const bool is_in_dump =
        setting.name == "default_text_search_config" && !setting.value.starts_with("pg_catalog.");
    // The restore and the agent need the parser's defaults, and unquoted names.
    const bool affects_statements =
        std::ranges::count(kParserParameters, setting.name) > 0 || setting.name == "quote_all_identifiers";
    if (!setting.is_of_role && !setting.is_of_database && !is_in_dump && !affects_statements &&
        !absl::StrContains(setting.name, '.'))
      values[setting.name] = setting.value;
  }
  return values;
}

std::string SourceSettings::make_restore_options() const {
  std::string options;
  for (const Setting& setting : list_differences()) {
    options += fmt::format("%20--{}%3D", setting.name);
    for (const unsigned char character : setting.value) {
      if (absl::ascii_isspace(character) || character == '\\') options += "%5C";
      options += fmt::format("%{:02X}", character);
    }
  }
  // A dump writes a null element as NULL.
  return options + "%20--array_nulls%3Don";
}

Status SourceSettings::apply_to_session(PGconn* tenant) const {
  for (const Setting& setting : settings_) {
    if (!setting.is_available || !setting.is_copied) continue;
    RETURN_IF_ERROR(
        run_statement(tenant,
                      "SELECT set_config($1, $2, false) WHERE current_setting($1, true) IS DISTINCT FROM $2",
                      {setting.name, setting.value})
            .status());
  }
  return OkStatus();
}

Status SourceSettings::store_defaults(const std::string& tenant_url, bool includes_role_values,
                                      const std::function<bool(const std::string&)>& is_excluded) const {
  ASSIGN_OR_RETURN(const Session tenant, open_session(tenant_url));
  for (const Setting& setting : list_differences()) {
    const bool is_included =
        includes_role_values && std::ranges::count(kRoleDefaultParameters, setting.name) > 0;
    if (is_excluded(setting.name) || (setting.is_of_role && !is_included)) continue;
    ASSIGN_OR_RETURN(const std::string statement, run_query(tenant.get(), R"(
      SELECT format('ALTER DATABASE %I SET %I = %L', datname, $1::text, $2::text) FROM pg_database d
      WHERE datname = current_database() AND NOT EXISTS (
        SELECT FROM pg_db_role_setting, unnest(setconfig) AS entry
        WHERE setdatabase IN (0, d.oid) AND setrole = 0 AND lower(split_part(entry, '=', 1)) = $1))",
                                                            {setting.name, setting.value}));
    if (statement.empty()) continue;
    RETURN_IF_ERROR(run_statement(tenant.get(), statement).status());
    fmt::print(stderr,
               "note: the tenant's database has the source's {0}; tenant set changes it only after ALTER "
               "DATABASE ... RESET {0}\n",
               setting.name);
  }
  return OkStatus();
}

bool SourceSettings::is_inherited(const std::string& name, const std::string& value) const {
  return std::ranges::any_of(settings_, [&](const Setting& setting) {
    return setting.name == name && setting.is_copied &&
           (setting.value == value || setting.is_of_role || !setting.is_available);
  });
}

Status SourceSettings::check_indexes(const std::string& tenant_url) const {
  nlohmann::json values = nlohmann::json::object();
  nlohmann::json tenant_values = nlohmann::json::object();
  for (const Setting& setting : settings_) {
    if (!setting.is_available || std::ranges::count(kParserParameters, setting.name) > 0) continue;
    tenant_values[setting.name] =
        setting.is_unset_in_tenant ? nlohmann::json() : nlohmann::json(setting.tenant_value);
    values[setting.name] = setting.is_copied ? nlohmann::json(setting.value) : tenant_values[setting.name];
  }
  ASSIGN_OR_RETURN(const Session tenant, open_deparse_session(tenant_url));
  ASSIGN_OR_RETURN(const QueryResult deviations,
                   run_statement(tenant.get(), fmt::format(kDeviationsQuery, kDependentIndexes),
                                 {format_json(values), format_json(tenant_values)}));
  if (PQntuples(deviations.get()) == 0) return OkStatus();
  ASSIGN_OR_RETURN(const QueryResult indexes,
                   run_statement(tenant.get(), fmt::format(kIndexDigestsQuery, kDependentIndexes)));
  if (PQntuples(indexes.get()) == 0) return OkStatus();
  // The subscription continues meanwhile.
  ASSIGN_OR_RETURN(const Snapshot snapshot, export_snapshot(tenant_url));
  ASSIGN_OR_RETURN(const auto expected_digests,
                   compute_index_digests(tenant_url, snapshot.name, indexes.get(), values));
  for (int row = 0; row < PQntuples(deviations.get()); ++row) {
    nlohmann::json other_values = values;
    other_values.update(nlohmann::json::parse(PQgetvalue(deviations.get(), row, 0)));
    ASSIGN_OR_RETURN(const auto digests,
                     compute_index_digests(tenant_url, snapshot.name, indexes.get(), other_values));
    const auto position = std::ranges::mismatch(digests, expected_digests).in1;
    if (position == digests.end()) continue;
    std::string index_name = PQgetvalue(indexes.get(), static_cast<int>(position - digests.begin()), 0);
    std::erase(index_name, '"');
    return make_error(
        StatusCode::kFailedPrecondition,
        "the index {} has other entries with the settings of {} in the tenant ({}) than with those of "
        "--from. Give all sessions the same values, or its function a SET clause, and rebuild it",
        index_name, PQgetvalue(deviations.get(), row, 1), PQgetvalue(deviations.get(), row, 2));
  }
  return OkStatus();
}

}  // namespace baton::importer
