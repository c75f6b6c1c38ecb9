#include "importer/text_formats.h"

#include <algorithm>
#include <array>

namespace baton::importer {
namespace {

struct ParserSetting {
  const char* name;
  const char* required_value;
  /// SQL for a row of pg_type whose input function depends on the setting.
  const char* type_condition;
};

constexpr std::array kParserSettings = {
    ParserSetting{"array_nulls", "on", "typinput = 'array_in'::regproc"},
    ParserSetting{"xmloption", "content", "'xml'::regtype IN (t.oid, typelem)"}};

/// Returns the description of a column, domain or range whose type meets the SQL `condition`, or "".
StatusOr<std::string> find_type_user(const std::string& url, std::string_view condition) {
  return run_query(url, fmt::format(R"(
    SELECT pg_describe_object(catalog, id, number) FROM (
      SELECT 'pg_class'::regclass, attrelid, attnum::int, atttypid FROM pg_attribute WHERE NOT attisdropped
      UNION ALL SELECT tableoid, oid, 0, typbasetype FROM pg_type
      UNION ALL SELECT 'pg_type'::regclass, rngtypid, 0, rngsubtype FROM pg_range) AS used(catalog, id, number, type_id)
    JOIN pg_type t ON type_id = t.oid WHERE id >= 16384 AND {} LIMIT 1)",
                                    condition));
}

}  // namespace

StatusOr<std::string> remove_client_options(const std::string& url) {
  ASSIGN_OR_RETURN(ConnectionParameters parameters, parse_connection_url(url));
  // An empty value also overrides PGOPTIONS and a service file.
  parameters["options"] = "";
  return format_connection_string(parameters);
}

Status check_money_format(const std::string& source_url, const std::string& tenant_url) {
  ASSIGN_OR_RETURN(const std::string user,
                   find_type_user(source_url, "'money'::regtype IN (t.oid, typelem)"));
  if (user.empty()) return OkStatus();
  const std::string sample_query = "SELECT concat_ws(' and ', 1234567.891::money, (-1)::money)";
  ASSIGN_OR_RETURN(const std::string source_sample, run_query(source_url, sample_query));
  ASSIGN_OR_RETURN(const std::string tenant_sample, run_query(tenant_url, sample_query));
  if (source_sample == tenant_sample) return OkStatus();
  ASSIGN_OR_RETURN(const std::string locale, run_query(source_url, "SHOW lc_monetary"));
  return make_error(StatusCode::kFailedPrecondition,
                    "{} has the type money, which the source writes as {} and the tenant as {}: install the "
                    "source's locale on the agents' machines, and pass --set lc_monetary={}",
                    user, source_sample, tenant_sample, locale);
}

Status check_parser_settings(const std::string& source_url) {
  for (const ParserSetting& setting : kParserSettings) {
    ASSIGN_OR_RETURN(const std::string statement, run_query(source_url, R"(
      SELECT format('ALTER ROLE %I IN DATABASE %I SET %s = %s', session_user, current_database(), $1::text, $2::text)
      WHERE current_setting($1) <> $2)",
                                                            {setting.name, setting.required_value}));
    if (statement.empty()) continue;
    ASSIGN_OR_RETURN(const std::string user, find_type_user(source_url, setting.type_condition));
    if (user.empty()) continue;
    return make_error(StatusCode::kFailedPrecondition,
                      "with the source's {}, its subscription would misread the values of {}. Keep this "
                      "setting of the role of --from while the source follows the tenant:\n  {}",
                      setting.name, user, statement);
  }
  return OkStatus();
}

bool is_required_parser_setting(const std::string& name, const std::string& value,
                                const std::string& role_name) {
  return std::ranges::any_of(kParserSettings, [&](const ParserSetting& setting) {
    return name == fmt::format("setting {} of role {} in the database", setting.name, role_name) &&
           value == setting.required_value;
  });
}

}  // namespace baton::importer
