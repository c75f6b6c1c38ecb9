#include "importer/role_map.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "common/crypto.h"
#include "common/ids.h"

namespace baton::importer {
namespace {

using Names = std::map<std::string, std::string>;

constexpr size_t kMaxNameBytes = 63;

std::string format_json(const Names& names) {
  return nlohmann::json(names).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string make_json_expression(const Names& names) {
  return fmt::format("convert_from(decode('{}', 'hex'), 'UTF8')::jsonb", encode_hex(format_json(names)));
}

bool is_reserved_name(std::string_view name) {
  return name.starts_with("pg_") || name == kAgentRole || name == "baton_reverse" || name == "public" ||
         name == "none";
}

/// ALTER ROLE cannot rename the session's own role. Two steps let a role take the name of another one.
Status rename_roles(PGconn* tenant, const Names& new_names) {
  if (new_names.empty()) return OkStatus();
  const std::string statements = fmt::format(
      "UPDATE pg_authid SET rolname = md5(key) FROM jsonb_each_text({0}) WHERE rolname = key; "
      "UPDATE pg_authid SET rolname = value FROM jsonb_each_text({0}) WHERE rolname = md5(key)",
      make_json_expression(new_names));
  return add_context(run_statement(tenant, statements).status(), "cannot rename the roles of --map-role");
}

}  // namespace

StatusOr<RoleMap> RoleMap::parse(const std::vector<std::string>& arguments) {
  RoleMap role_map;
  for (const std::string& argument : arguments) {
    const std::pair<std::string, std::string> names = absl::StrSplit(argument, absl::MaxSplits('=', 1));
    const auto make_argument_error = [&](std::string_view cause) {
      return make_error(StatusCode::kInvalidArgument, "--map-role {:?} {}", argument, cause);
    };
    if (names.first.empty() || names.second.empty() || names.second.size() > kMaxNameBytes)
      return make_argument_error("is not OLD=NEW with names of 1 to 63 bytes");
    if (is_reserved_name(names.first) || is_reserved_name(names.second) || names.second == kAdminRole)
      return make_argument_error("has a reserved name");
    if (!role_map.names_.insert(names).second) return make_argument_error("maps a role a second time");
  }
  return role_map;
}

StatusOr<RoleMap> RoleMap::decode(const std::string& text) {
  RoleMap role_map;
  try {
    role_map.names_ = nlohmann::json::parse(absl::HexStringToBytes(text)).get<Names>();
  } catch (const nlohmann::json::exception& error) {
    return make_error(StatusCode::kDataLoss, "the stored map of roles is invalid: {}", error.what());
  }
  return role_map;
}

std::string RoleMap::encode() const { return encode_hex(format_json(names_)); }

Status RoleMap::check_names(const SourceDatabase& source_database) const {
  if (names_.empty()) return OkStatus();
  ASSIGN_OR_RETURN(
      const std::string problems,
      run_query(source_database, fmt::format(R"(
    SELECT string_agg(problem, '; ') FROM (
      SELECT format('the source has no role %I', name) FROM jsonb_object_keys({}) AS name
        WHERE name NOT IN (SELECT rolname FROM pg_roles)
      UNION ALL SELECT format('the roles %s would have the same name %I', string_agg(quote_ident(rolname), ' and '), name)
        FROM pg_roles, LATERAL (SELECT {}) AS mapped(name) GROUP BY name HAVING count(*) > 1) AS problems(problem))",
                                             make_json_expression(names_), make_name_expression("rolname"))));
  if (problems.empty()) return OkStatus();
  return make_error(StatusCode::kInvalidArgument, "--map-role: {}", problems);
}

std::string RoleMap::make_name_expression(std::string_view source_name) const {
  return fmt::format("coalesce({0} ->> {1}::text, {1}::text)::name", make_json_expression(names_),
                     source_name);
}

Names RoleMap::list_temporary_names() const {
  Names temporary_names;
  for (const auto& [source_name, tenant_name] : names_) temporary_names[tenant_name] = source_name;
  for (const std::string_view name : {kOwnerRole, kAdminRole}) {
    if (contains(std::string(name))) temporary_names.emplace(name, fmt::format("baton_import_{}", name));
  }
  return temporary_names;
}

std::string RoleMap::get_temporary_name(std::string_view tenant_name) const {
  return list_temporary_names().emplace(tenant_name, tenant_name).first->second;
}

Status RoleMap::assign_source_names(PGconn* tenant) const {
  return rename_roles(tenant, list_temporary_names());
}

Status RoleMap::assign_tenant_names(PGconn* tenant) const {
  Names tenant_names;
  for (const auto& [tenant_name, temporary_name] : list_temporary_names())
    tenant_names[temporary_name] = tenant_name;
  return rename_roles(tenant, tenant_names);
}

}  // namespace baton::importer
