#include "agent/term/provisioning.h"

#include <absl/strings/numbers.h>

#include "agent/term/blocking_transactions.h"
#include "agent/term/inherited_identity.h"
#include "common/ids.h"

namespace baton::agent {
namespace {

constexpr std::string_view kLockTimeoutState = "55P03";

/// The lock waits for an inherited prepared transaction that would create a role, or set a password, later.
constexpr std::string_view kRemovePasswords =
    "LOCK TABLE pg_authid IN SHARE ROW EXCLUSIVE MODE;"
    "UPDATE pg_authid SET rolpassword = NULL WHERE rolpassword IS NOT NULL;";

/// An inherited subscription would consume, or drop, the slot of the source's subscription. The lock
/// makes a prepared transaction that has created one a blocker.
constexpr std::string_view kDetachSubscriptions =
    "LOCK TABLE pg_subscription IN SHARE ROW EXCLUSIVE MODE;"
    "UPDATE pg_subscription SET subenabled = false, subslotname = NULL;";

StatusOr<std::string> make_password_statement(const SqlConnection& connection,
                                              const proto::TenantRecord& tenant, std::string_view role) {
  ASSIGN_OR_RETURN(
      const std::string verifier,
      connection.make_scram_verifier(role == kOwnerRole ? tenant.owner_password() : tenant.admin_password()));
  return fmt::format("ALTER ROLE {} PASSWORD {};", role, connection.quote_literal(verifier));
}

StatusOr<std::string> make_renamed_roles_statement(const SqlConnection& connection,
                                                   const proto::TenantRecord& tenant) {
  ASSIGN_OR_RETURN(const std::string admin_verifier, connection.make_scram_verifier(tenant.admin_password()));
  ASSIGN_OR_RETURN(const std::string owner_verifier, connection.make_scram_verifier(tenant.owner_password()));
  return fmt::format(
      "UPDATE pg_authid AS renamed SET rolpassword = CASE oid WHEN 10 THEN {} ELSE {} END WHERE {};",
      connection.quote_literal(admin_verifier), connection.quote_literal(owner_verifier),
      make_renamed_role_condition());
}

/// Another history may have given an oid of 16384 or more to an unrelated role.
std::string make_inheritance_script(const SqlConnection& connection, const proto::LoginVerifiers& inherited) {
  std::string script;
  for (const auto& [oid, verifier] : inherited.verifiers_by_oid()) {
    script += fmt::format(
        "UPDATE pg_authid SET rolpassword = nullif({}, '') WHERE oid = {} AND (oid < 16384 OR rolname IN "
        "('{}', '{}'));",
        connection.quote_literal(verifier), oid, kOwnerRole, kAdminRole);
  }
  return script;
}

/// For a restored kOwnerRole or kAdminRole that was renamed later, and must not get the password of the role
/// that took its name. On another timeline than `restored_timeline`, its oid may denote an unrelated role. It
/// then keeps the restored password, unless a rotation may have replaced that.
Task<StatusOr<std::string>> make_former_roles_script(SqlConnection* connection, catalog::TenantPtr tenant,
                                                     TimelineId restored_timeline,
                                                     bool has_current_credentials) {
  const proto::LoginVerifiers& inherited = tenant->inherited_verifiers();
  if (inherited.other_verifiers_by_oid().empty()) co_return "";
  CO_ASSIGN_OR_RETURN(const auto roles,
                      co_await connection->fetch_rows(
                          fmt::format("SELECT oid, rolpassword FROM pg_authid WHERE rolname IN ('{}', '{}')",
                                      kOwnerRole, kAdminRole),
                          2));
  std::string script;
  for (const auto& role : roles) {
    uint32_t oid = 0;
    if (!absl::SimpleAtoi(role[0], &oid) || !inherited.other_verifiers_by_oid().contains(oid)) continue;
    std::string verifier = inherited.other_verifiers_by_oid().at(oid);
    if (inherited.timeline() != restored_timeline.value && verifier != role[1])
      verifier = has_current_credentials ? role[1] : "";
    script += fmt::format("UPDATE pg_authid SET rolpassword = nullif({}, '') WHERE oid = {};",
                          connection->quote_literal(verifier), oid);
  }
  co_return script;
}

/// pg_dumpall omits this comment, and only a superuser can change it.
constexpr const char* kReadMarker =
    "SELECT description FROM pg_shdescription WHERE objoid = 1664 AND classoid = 'pg_tablespace'::regclass";
/// Histories that releases 0.1.0 and 57b6eab wrote have only the comment of the agent's role.
constexpr const char* kReadRoleComment =
    "SELECT description FROM pg_shdescription JOIN pg_roles ON oid = objoid "
    "WHERE classoid = 'pg_authid'::regclass AND rolname = 'baton_agent' AND rolsuper";

Task<StatusOr<std::string>> read_comment(SqlConnection* connection, const char* query) {
  CO_ASSIGN_OR_RETURN(const auto rows, co_await connection->fetch_rows(query, 1));
  co_return rows.empty() ? "" : rows[0][0];
}

/// Returns the later provisioning. An agent of an earlier release updates only `role_marker`, and a loaded
/// dump can replace that with an older one or with that of another timeline.
ProvisioningMarker merge_markers(ProvisioningMarker marker, const ProvisioningMarker& role_marker,
                                 const proto::TenantRecord& tenant) {
  if (role_marker.timeline == marker.timeline) {
    marker.credentials_version = std::max(marker.credentials_version, role_marker.credentials_version);
    return marker;
  }
  const bool is_role_marker_later =
      marker.timeline.value == 0 || role_marker.timeline.value == tenant.timeline() ||
      (has_foreign_passwords(tenant, marker) && !has_foreign_passwords(tenant, role_marker));
  return is_role_marker_later ? role_marker : marker;
}

Task<Status> apply_changes(SqlConnection* connection, catalog::TenantPtr tenant, uint64_t* applied_version) {
  const TimelineId timeline(tenant->timeline());
  CO_ASSIGN_OR_RETURN(const std::string marker_text, co_await read_comment(connection, kReadMarker));
  const std::string new_marker_text =
      ProvisioningMarker{timeline, tenant->credentials_version(), tenant->name()}.format_text();
  const bool is_marker_current = marker_text == new_marker_text;
  CO_ASSIGN_OR_RETURN(const std::string role_comment, co_await read_comment(connection, kReadRoleComment));
  const ProvisioningMarker marker =
      merge_markers(ProvisioningMarker::parse(marker_text), ProvisioningMarker::parse(role_comment), *tenant);
  if (marker.timeline == timeline) *applied_version = std::max(*applied_version, marker.credentials_version);
  const std::string write_marker =
      fmt::format("COMMENT ON TABLESPACE pg_global IS {};", connection->quote_literal(new_marker_text));
  if (*applied_version == tenant->credentials_version() && !is_marker_current)
    co_return (co_await connection->execute(write_marker)).status();
  // An agent with an outdated catalog must not bring back an old password.
  if (*applied_version >= tenant->credentials_version()) co_return OkStatus();
  const bool is_new_timeline = *applied_version == 0;

  std::string script;
  // `baton catalog restore` names a tenant after its timeline if the original name is lost.
  if (is_new_timeline || tenant->name().ends_with(to_string(timeline))) {
    CO_ASSIGN_OR_RETURN(script, co_await make_rename_script(connection, tenant, marker));
  }
  if (is_new_timeline) script += kDetachSubscriptions;
  if (is_new_timeline && has_foreign_passwords(*tenant, marker)) script += kRemovePasswords;
  CO_ASSIGN_OR_RETURN(const auto roles,
                      co_await connection->fetch_rows(
                          fmt::format("SELECT rolname FROM pg_authid WHERE rolname IN ('{}', '{}', '{}')",
                                      kOwnerRole, kAdminRole, kAgentRole),
                          1));
  // The inherited data has had this version applied, so SQL may have changed its passwords since.
  const bool has_current_credentials =
      marker.credentials_version == tenant->credentials_version() &&
      std::ranges::count(tenant->credentials_timelines(), marker.timeline.value) > 0;
  const proto::LoginVerifiers& inherited = tenant->inherited_verifiers();
  const bool inherits_verifiers =
      is_new_timeline && inherited.credentials_version() == tenant->credentials_version();
  bool has_agent_role = false;
  for (const auto& role : roles) {
    has_agent_role |= role[0] == kAgentRole;
    if (role[0] == kAgentRole) continue;
    // The later statements override this if the role's oid is recorded, which that of a dropped role is not.
    if (inherits_verifiers && inherited.roles().contains(role[0])) {
      script += fmt::format("UPDATE pg_authid SET rolpassword = nullif({}, '') WHERE rolname = '{}';",
                            connection->quote_literal(inherited.roles().at(role[0])), role[0]);
    } else if (!has_current_credentials) {
      CO_ASSIGN_OR_RETURN(const std::string statement,
                          make_password_statement(*connection, *tenant, role[0]));
      script += statement;
    }
  }
  CO_ASSIGN_OR_RETURN(const std::string renamed_roles_statement,
                      make_renamed_roles_statement(*connection, *tenant));
  if (!has_current_credentials) script += renamed_roles_statement;
  if (inherits_verifiers) {
    CO_ASSIGN_OR_RETURN(
        const std::string former_roles_script,
        co_await make_former_roles_script(connection, tenant, marker.timeline, has_current_credentials));
    script += make_inheritance_script(*connection, inherited) + former_roles_script;
  }
  if (!has_agent_role) script += fmt::format("CREATE ROLE {} LOGIN SUPERUSER;", kAgentRole);
  script += write_marker;
  // During a rolling upgrade, the next primary may read only this comment.
  script += fmt::format("COMMENT ON ROLE {} IS {}", kAgentRole, connection->quote_literal(new_marker_text));
  CO_RETURN_IF_ERROR((co_await connection->execute(std::move(script))).status());
  *applied_version = tenant->credentials_version();
  co_return OkStatus();
}

}  // namespace

std::string make_renamed_role_condition() {
  // Only the template's roles have oids below 16384: kAdminRole has 10, and kAgentRole is a superuser without
  // CREATEDB.
  return fmt::format(
      "oid < 16384 AND rolpassword IS NOT NULL AND (oid = 10 OR rolcreatedb OR NOT rolsuper) "
      "AND rolname NOT IN ('{0}', '{1}') AND NOT EXISTS (SELECT FROM pg_authid "
      "WHERE rolname = CASE renamed.oid WHEN 10 THEN '{0}' ELSE '{1}' END)",
      kAdminRole, kOwnerRole);
}

Task<Status> Provisioner::provision_tenant() {
  const catalog::TenantPtr tenant = compute_->get_tenant();
  if (applied_version_ >= tenant->credentials_version()) co_return OkStatus();
  last_result_ = co_await connect_and_provision(tenant);
  is_marker_checked_ = last_result_.ok();
  co_return last_result_;
}

Task<Status> Provisioner::update_marker() {
  const catalog::TenantPtr tenant = compute_->get_tenant();
  if (is_marker_checked_ || applied_version_ != tenant->credentials_version()) co_return OkStatus();
  CO_RETURN_IF_ERROR(co_await connect_and_provision(tenant));
  is_marker_checked_ = true;
  co_return OkStatus();
}

Task<Status> Provisioner::connect_and_provision(catalog::TenantPtr tenant) {
  // Only shared catalogs change, so any database will do if a superuser has dropped or locked the first.
  const std::array<std::string, 4> databases = {"postgres", "template0", "template1", tenant->name()};
  Status error;
  for (const std::string& database : databases) {
    SqlConnection connection = compute_->make_connection(database);
    const Status status = co_await connection.connect();
    if (status.ok()) co_return co_await provision_in_database(&connection, database, tenant);
    error.Update(status);
  }
  co_return error;
}

Task<Status> Provisioner::provision_in_database(SqlConnection* connection, std::string database,
                                                catalog::TenantPtr tenant) {
  const Status status = co_await apply_changes(connection, tenant, &applied_version_);
  if (get_sql_state(status) != kLockTimeoutState || applied_version_ >= tenant->credentials_version())
    co_return status;
  if (applied_version_ == 0) {
    CO_RETURN_IF_ERROR((co_await connection->execute("SET lock_timeout = '10s'")).status());
    co_return co_await run_with_blocker_rollback(compute_, std::move(database), connection->get_backend_pid(),
                                                 apply_changes(connection, tenant, &applied_version_));
  }
  // An operator needs a URL that works in order to end the blocking transaction.
  if (std::exchange(admin_version_, tenant->credentials_version()) != tenant->credentials_version()) {
    CO_ASSIGN_OR_RETURN(std::string statement, make_password_statement(*connection, *tenant, kAdminRole));
    (co_await connection->execute(std::move(statement))).IgnoreError();
  }
  co_return absl::FailedPreconditionError(
      "an open or prepared transaction has altered the roles; the passwords change when it ends");
}

}  // namespace baton::agent
