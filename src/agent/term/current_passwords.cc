#include "agent/term/current_passwords.h"

#include <absl/strings/numbers.h>

#include "agent/term/provisioning.h"
#include "common/ids.h"

namespace baton::agent {
namespace {

/// Every node keeps a copy of a suspended tenant's verifiers. An ordinary one has 133 bytes.
constexpr size_t kMaxVerifierCount = 1024;
constexpr size_t kMaxVerifierBytes = 256;
constexpr size_t kMaxRoleNameBytes = 63;
/// These limit LoginVerifiers.other_verifiers_by_oid, which a tenant's record keeps after a restore.
constexpr size_t kMaxOtherRoleCount = 10'000;
constexpr size_t kMaxOtherVerifierCount = 16;
/// Covers a controller's catalog write and the fencing. It delays changes of roles only if the command fails.
constexpr Duration kRoleLockDuration = 30s;

bool is_storable(const std::string& text, size_t max_bytes) {
  return text.size() <= max_bytes && remove_invalid_utf8(text) == text;
}

/// Returns the SCRAM verifiers of the roles that can log in, or none if they cannot all be stored.
Task<StatusOr<proto::LoginVerifiers>> read_login_verifiers(SqlConnection* connection) {
  CO_ASSIGN_OR_RETURN(
      const auto rows,
      co_await connection->fetch_rows(
          fmt::format("SELECT rolname, left(rolpassword, {}), CASE WHEN rolvaliduntil < '9999-01-01' THEN "
                      "(extract(epoch FROM greatest(rolvaliduntil, 'epoch')) * 1000000)::int8 END "
                      "FROM pg_authid WHERE rolcanlogin AND rolpassword LIKE 'SCRAM-SHA-256%' LIMIT {}",
                      kMaxVerifierBytes + 1, kMaxVerifierCount + 1),
          3));
  if (rows.size() > kMaxVerifierCount) co_return proto::LoginVerifiers();
  proto::LoginVerifiers verifiers;
  for (const auto& row : rows) {
    if (!is_storable(row[0], kMaxRoleNameBytes) || !is_storable(row[1], kMaxVerifierBytes) ||
        !row[1].starts_with("SCRAM-SHA-256"))
      co_return proto::LoginVerifiers();
    (*verifiers.mutable_roles())[row[0]] = row[1];
    if (int64_t expiry_time_us = 0; absl::SimpleAtoi(row[2], &expiry_time_us))
      (*verifiers.mutable_expiry_times_us())[row[0]] = expiry_time_us;
  }
  co_return verifiers;
}

/// Owners of databases and superusers come first, because they are the likeliest former default roles.
Task<Status> add_other_verifiers(SqlConnection* connection, proto::LoginVerifiers* verifiers) {
  CO_ASSIGN_OR_RETURN(
      const auto rows,
      co_await connection->fetch_rows(
          fmt::format(
              "SELECT oid, substring(rolpassword FROM '^SCRAM-SHA-256[!-~]{{1,240}}$') FROM pg_authid "
              "WHERE oid >= 16384 AND rolname NOT IN ('{}', '{}') "
              "ORDER BY oid IN (SELECT datdba FROM pg_database) DESC, rolsuper DESC, rolpassword IS NULL, "
              "oid "
              "LIMIT {}",
              kOwnerRole, kAdminRole, kMaxOtherRoleCount),
          2));
  for (size_t index = 0; index < std::min(rows.size(), kMaxOtherRoleCount); ++index) {
    const bool has_verifier =
        index < kMaxOtherVerifierCount && is_storable(rows[index][1], kMaxVerifierBytes);
    if (uint32_t oid = 0; absl::SimpleAtoi(rows[index][0], &oid))
      (*verifiers->mutable_other_verifiers_by_oid())[oid] = has_verifier ? rows[index][1] : "";
  }
  co_return OkStatus();
}

Task<Status> add_renamed_roles(SqlConnection* connection, proto::LoginVerifiers* logins) {
  CO_ASSIGN_OR_RETURN(const auto rows,
                      co_await connection->fetch_rows(
                          fmt::format("SELECT rolname, oid = 10 FROM pg_authid AS renamed WHERE {}",
                                      make_renamed_role_condition()),
                          2));
  if (rows.size() > kMaxOtherVerifierCount) co_return OkStatus();
  proto::LoginVerifiers::RotatedRoles& roles = *logins->mutable_renamed_roles();
  for (const auto& row : rows)
    *(row[1] == "t" ? roles.add_admin_names() : roles.add_owner_names()) =
        row[0].substr(0, kMaxRoleNameBytes);
  co_return OkStatus();
}

Task<StatusOr<proto::LoginVerifiers>> read_default_verifiers(SqlConnection* connection) {
  // Any other value opens no connection through a proxy, and so counts as no password.
  CO_ASSIGN_OR_RETURN(
      const auto rows,
      co_await connection->fetch_rows(
          fmt::format("SELECT rolname, substring(rolpassword FROM '^SCRAM-SHA-256[!-~]{{1,240}}$'), oid FROM "
                      "pg_authid "
                      "WHERE rolname IN ('{}', '{}') OR oid < 16384 AND rolname !~ '^pg_' LIMIT 8",
                      kOwnerRole, kAdminRole),
          3));
  proto::LoginVerifiers verifiers;
  for (const auto& row : rows) {
    const std::string verifier = is_storable(row[1], kMaxVerifierBytes) ? row[1] : "";
    if (row[0] == kOwnerRole || row[0] == kAdminRole) (*verifiers.mutable_roles())[row[0]] = verifier;
    if (uint32_t oid = 0; row[0] != kAgentRole && absl::SimpleAtoi(row[2], &oid))
      (*verifiers.mutable_verifiers_by_oid())[oid] = verifier;
  }
  CO_RETURN_IF_ERROR(co_await add_other_verifiers(connection, &verifiers));
  co_return verifiers;
}

/// Begins a transaction that blocks every change of a role. Terminates the transactions that have made one,
/// which would end with the timeline anyway. Fails if such a transaction is prepared.
Task<Status> lock_roles(SqlConnection* connection) {
  constexpr const char* kLockRoles =
      "BEGIN; SET LOCAL lock_timeout = '400ms'; SET LOCAL idle_in_transaction_session_timeout = 0;"
      "LOCK TABLE pg_authid IN SHARE MODE";
  if ((co_await connection->execute(kLockRoles)).ok()) co_return OkStatus();
  CO_RETURN_IF_ERROR(
      (co_await connection->execute(
           "ROLLBACK; SELECT pg_terminate_backend(pid) FROM pg_locks WHERE relation = 'pg_authid'::regclass "
           "AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'ShareLock')"))
          .status());
  co_return (co_await connection->execute(kLockRoles)).status();
}

Task<> hold_role_lock(std::shared_ptr<SqlConnection> connection) {
  (co_await connection->wait_while_open(kRoleLockDuration)).IgnoreError();
}

}  // namespace

Task<StatusOr<proto::LoginVerifiers>> read_passwords(std::shared_ptr<const Primary> primary,
                                                     bool locks_roles) {
  if (!primary || !primary->is_serving()) co_return absl::UnavailableError("the agent runs no primary");
  // It is read first, so that passwords from before a rotation never get the later version.
  const uint64_t version = primary->describe_writer().credentials_version();
  const std::shared_ptr<SqlConnection> connection(
      new SqlConnection(primary->get_compute()->make_connection("postgres")));
  CO_RETURN_IF_ERROR(co_await connection->connect());
  if (locks_roles) {
    if (const Status status = co_await lock_roles(connection.get()); !status.ok()) {
      spdlog::warn("{}: cannot lock pg_authid: {}", primary->get_compute()->get_label(), status);
      CO_RETURN_IF_ERROR((co_await connection->execute("ROLLBACK")).status());
      locks_roles = false;
    }
  }
  CO_ASSIGN_OR_RETURN(proto::LoginVerifiers verifiers, co_await read_default_verifiers(connection.get()));
  if (locks_roles) spawn(co_await asio::this_coro::executor, hold_role_lock(connection));
  verifiers.set_credentials_version(version);
  co_return verifiers;
}

Task<StatusOr<proto::LoginVerifiers>> read_final_logins(SqlConnection* connection) {
  CO_ASSIGN_OR_RETURN(const auto default_verifiers, co_await read_default_verifiers(connection));
  proto::LoginVerifiers logins =
      (co_await read_login_verifiers(connection)).value_or(proto::LoginVerifiers());
  *logins.mutable_default_roles() = default_verifiers.roles();
  *logins.mutable_verifiers_by_oid() = default_verifiers.verifiers_by_oid();
  *logins.mutable_other_verifiers_by_oid() = default_verifiers.other_verifiers_by_oid();
  CO_RETURN_IF_ERROR(co_await add_renamed_roles(connection, &logins));
  co_return logins;
}

}  // namespace baton::agent
