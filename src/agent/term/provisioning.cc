#include "agent/term/provisioning.h"

#include <array>

#include "common/ids.h"

namespace baton::agent {
namespace {

constexpr size_t kMaxVerifierCount = 256;

/// The comment on the agent's role: "timeline T credentials_version V".
std::string make_marker_prefix(const proto::TenantRecord& tenant) {
  return fmt::format("timeline {} credentials_version ", TimelineId(tenant.timeline()));
}

/// ALTER DATABASE refuses a database with prepared transactions, which a branch may inherit.
std::string make_rename_statement(const SqlConnection& connection, const std::string& name) {
  return fmt::format(
      "UPDATE pg_database SET datname = {0} WHERE oid = {1} AND NOT EXISTS (SELECT FROM pg_database WHERE "
      "datname = {0});",
      connection.quote_literal(name), kTenantDatabaseOid);
}

}  // namespace

Task<Status> provision_tenant(SqlConnection* connection, catalog::TenantPtr tenant) {
  CO_ASSIGN_OR_RETURN(const auto markers, co_await connection->execute(fmt::format(
                                              "SELECT description FROM pg_shdescription WHERE objoid = "
                                              "'{}'::regrole AND classoid = 'pg_authid'::regclass",
                                              kAgentRole)));
  const std::string old_marker = markers.empty() ? "" : markers[0][0];
  const std::string prefix = make_marker_prefix(*tenant);
  const bool is_new_timeline = !old_marker.starts_with(prefix);
  // An agent with an outdated catalog must not bring back an old password.
  if (!is_new_timeline &&
      std::strtoull(old_marker.c_str() + prefix.size(), nullptr, 10) >= tenant->credentials_version()) {
    co_return OkStatus();
  }

  CO_ASSIGN_OR_RETURN(const auto roles, co_await connection->execute(fmt::format(
                                            "SELECT rolname FROM pg_authid WHERE rolname IN ('{}', '{}')",
                                            kOwnerRole, kAdminRole)));
  // `baton catalog restore` names a tenant after its timeline if the original name is lost.
  const bool has_new_name =
      is_new_timeline || tenant->name().ends_with(to_string(TimelineId(tenant->timeline())));
  std::string script = has_new_name ? make_rename_statement(*connection, tenant->name()) : "";
  for (const auto& role : roles) {
    const std::string& password = role[0] == kOwnerRole ? tenant->owner_password() : tenant->admin_password();
    CO_ASSIGN_OR_RETURN(const std::string verifier, connection->make_scram_verifier(password));
    script += fmt::format("ALTER ROLE {} PASSWORD {};", connection->quote_identifier(role[0]),
                          connection->quote_literal(verifier));
  }
  script += fmt::format("COMMENT ON ROLE {} IS '{}{}'", kAgentRole, prefix, tenant->credentials_version());
  co_return (co_await connection->execute(std::move(script))).status();
}

Task<StatusOr<std::optional<proto::LoginVerifiers>>> read_login_verifiers(SqlConnection* connection) {
  CO_ASSIGN_OR_RETURN(const auto rows, co_await connection->execute(fmt::format(
                                           "SELECT rolname, rolpassword FROM pg_authid WHERE rolcanlogin AND "
                                           "rolpassword LIKE 'SCRAM-SHA-256%' LIMIT {}",
                                           kMaxVerifierCount + 1)));
  if (rows.size() > kMaxVerifierCount) co_return std::nullopt;
  proto::LoginVerifiers verifiers;
  for (const auto& row : rows) (*verifiers.mutable_roles())[row[0]] = row[1];
  co_return verifiers;
}

bool is_agent_locked_out(const Status& connect_error) {
  // No such role or no LOGIN; no such database; ALLOW_CONNECTIONS false; no privilege.
  constexpr std::array kStates = {"28000", "3D000", "55000", "42501"};
  return std::ranges::count(kStates, get_sql_state(connect_error)) > 0;
}

}  // namespace baton::agent
