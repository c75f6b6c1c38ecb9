#include "agent/term/current_passwords.h"

#include "common/ids.h"

namespace baton::agent {

Task<StatusOr<proto::LoginVerifiers>> read_passwords(std::shared_ptr<const Primary> primary) {
  if (!primary || !primary->is_serving()) co_return absl::UnavailableError("the agent runs no primary");
  proto::LoginVerifiers verifiers;
  // It is read first, so that passwords from before a rotation never get the later version.
  verifiers.set_credentials_version(primary->describe_writer().credentials_version());
  SqlConnection connection = primary->get_compute()->make_connection("postgres");
  CO_RETURN_IF_ERROR(co_await connection.connect());
  // Any other value opens no connection through a proxy, and so counts as no password.
  CO_ASSIGN_OR_RETURN(
      const auto rows,
      co_await connection.fetch_rows(
          fmt::format("SELECT rolname, substring(rolpassword FROM '^SCRAM-SHA-256[!-~]{{1,240}}$') "
                      "FROM pg_authid WHERE rolname IN ('{}', '{}')",
                      kOwnerRole, kAdminRole),
          2));
  for (const auto& row : rows) {
    if (row[0] == kOwnerRole || row[0] == kAdminRole) (*verifiers.mutable_roles())[row[0]] = row[1];
  }
  co_return verifiers;
}

}  // namespace baton::agent
