#include "agent/term/provisioning.h"

#include <absl/strings/numbers.h>

#include "agent/term/blocking_transactions.h"
#include "agent/term/inherited_identity.h"
#include "common/ids.h"

namespace baton::agent {
namespace {

constexpr std::string_view kLockTimeoutState = "55P03";
constexpr Duration kFinalPasswordsTimeout = 30s;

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

StatusOr<std::string> make_change_statement(const SqlConnection& connection,
                                            const proto::TenantRecord& tenant, const proto::Role& role,
                                            roles::Credential credential) {
  if (credential.password) {
    if (roles::has_default_name(role)) return make_password_statement(connection, tenant, role.name());
    ASSIGN_OR_RETURN(credential.verifier, connection.make_scram_verifier(*credential.password));
  }
  return fmt::format("UPDATE pg_authid SET rolpassword = nullif({}, '') WHERE oid = {};",
                     connection.quote_literal(credential.verifier), role.oid());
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

/// Returns what roles::read_role_catalog would read from the pages, as far as a provisioning needs it.
Task<StatusOr<proto::RoleCatalog>> query_role_catalog(SqlConnection* connection) {
  proto::RoleCatalog catalog;
  CO_ASSIGN_OR_RETURN(*catalog.mutable_tablespace_comment(), co_await read_comment(connection, kReadMarker));
  CO_ASSIGN_OR_RETURN(*catalog.mutable_agent_comment(), co_await read_comment(connection, kReadRoleComment));
  const std::string query = fmt::format(
      "SELECT oid, rolname, rolsuper, rolcreatedb, rolpassword IS NOT NULL, left(rolpassword, {}) FROM "
      "pg_authid "
      "WHERE rolname IN ('{}', '{}', '{}') OR oid < {} AND rolname !~ '^pg_' LIMIT 8",
      roles::kMaxVerifierBytes + 1, kOwnerRole, kAdminRole, kAgentRole, roles::kFirstUserOid);
  CO_ASSIGN_OR_RETURN(const auto rows, co_await connection->fetch_rows(query, 6));
  for (const auto& row : rows) {
    uint32_t oid = 0;
    if (!absl::SimpleAtoi(row[0], &oid)) continue;
    proto::Role& role = *catalog.add_roles();
    role.set_oid(oid);
    role.set_name(row[1]);
    role.set_is_superuser(row[2] == "t");
    role.set_can_create_databases(row[3] == "t");
    role.set_has_password(row[4] == "t");
    if (roles::is_usable_verifier(row[5])) role.set_verifier(row[5]);
  }
  co_return catalog;
}

Task<Status> apply_changes(std::shared_ptr<const Compute> compute, SqlConnection* connection,
                           catalog::TenantPtr tenant, uint64_t* applied_version) {
  const TimelineId timeline(tenant->timeline());
  CO_ASSIGN_OR_RETURN(const proto::RoleCatalog catalog, co_await query_role_catalog(connection));
  const roles::ProvisioningPlan plan = roles::plan_provisioning(*tenant, catalog, *applied_version);
  *applied_version = plan.applied_version;
  const std::string new_marker_text =
      roles::ProvisioningMarker{timeline, tenant->credentials_version(), tenant->name()}.format_text();
  const bool is_marker_current = catalog.tablespace_comment() == new_marker_text;
  const std::string write_marker =
      fmt::format("COMMENT ON TABLESPACE pg_global IS {};", connection->quote_literal(new_marker_text));
  if (*applied_version == tenant->credentials_version() && !is_marker_current)
    co_return (co_await connection->execute(write_marker)).status();
  if (*applied_version >= tenant->credentials_version()) co_return OkStatus();
  const bool is_new_timeline = *applied_version == 0;

  // A tenant at the wraparound stop limit needs a primary in order to remove the cause.
  std::string script = "SET baton.xid_stop_margin = 1000000;";
  // `baton catalog restore` names a tenant after its timeline if the original name is lost.
  if (is_new_timeline || tenant->name().ends_with(to_string(timeline))) {
    CO_ASSIGN_OR_RETURN(const std::string renaming,
                        co_await make_rename_script(compute, connection, tenant, plan.marker));
    script += renaming;
  }
  if (is_new_timeline) script += kDetachSubscriptions;
  if (plan.removes_passwords) script += kRemovePasswords;
  for (const proto::Role& role : catalog.roles()) {
    if (!plan.changes.contains(role.oid())) continue;
    CO_ASSIGN_OR_RETURN(const std::string statement,
                        make_change_statement(*connection, *tenant, role, plan.get_credential(role)));
    script += statement;
  }
  if (roles::find_role(catalog, kAgentRole) == nullptr)
    script += fmt::format("CREATE ROLE {} LOGIN SUPERUSER;", kAgentRole);
  script += write_marker;
  CO_RETURN_IF_ERROR((co_await connection->execute(std::move(script))).status());
  *applied_version = tenant->credentials_version();
  co_return OkStatus();
}

}  // namespace

Task<Status> Provisioner::provision_tenant() {
  for (const TimePoint deadline = Clock::now() + kFinalPasswordsTimeout; applied_version_ == 0;
       co_await sleep_for(10ms)) {
    last_result_ = roles::check_passwords_are_final(*compute_->get_tenant());
    if (last_result_.ok()) break;
    if (Clock::now() > deadline) co_return last_result_;
  }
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
  const Status status = co_await apply_changes(compute_, connection, tenant, &applied_version_);
  if (get_sql_state(status) != kLockTimeoutState || applied_version_ >= tenant->credentials_version())
    co_return status;
  if (applied_version_ == 0) {
    CO_RETURN_IF_ERROR((co_await connection->execute("SET lock_timeout = '10s'")).status());
    co_return co_await run_with_blocker_rollback(
        compute_, std::move(database), connection->get_backend_pid(),
        apply_changes(compute_, connection, tenant, &applied_version_));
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
