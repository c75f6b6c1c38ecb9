#include "proxy/login/stopped_tenant_logins.h"

#include "common/ids.h"

namespace baton::proxy {
namespace {

/// PostgreSQL truncates a longer user name.
constexpr size_t kMaxRoleNameBytes = 63;

/// Returns whether the first primary of `tenant` will leave no passwords but the generated ones.
bool starts_without_other_passwords(const proto::TenantRecord& tenant) {
  // The lineage is unknown for a record that `catalog restore` has made from a log, and for one of release
  // 0.1.0, which has no default_buffers_bytes.
  return tenant.password_timelines().empty() && tenant.former_timelines().empty() &&
         tenant.default_buffers_bytes() != 0 &&
         !tenant.name().ends_with(to_string(TimelineId(tenant.timeline())));
}

}  // namespace

std::optional<ExpectedCredential> predict_credential(const proto::TenantRecord& tenant,
                                                     const proto::Writer& writer, std::string role,
                                                     int64_t unix_time_us) {
  role.resize(std::min(role.size(), kMaxRoleNameBytes));
  const bool is_default_role = role == kOwnerRole || role == kAdminRole;
  ExpectedCredential generated = {.password =
                                      role == kOwnerRole ? tenant.owner_password() : tenant.admin_password()};
  if (writer.phase() == proto::Writer::NONE) {
    if (!starts_without_other_passwords(tenant)) return std::nullopt;
    return is_default_role ? generated : ExpectedCredential();
  }
  if (!writer.has_logins()) return std::nullopt;
  const proto::LoginVerifiers& logins = writer.logins();
  const auto expiry = logins.expiry_times_us().find(role);
  if (expiry != logins.expiry_times_us().end() && expiry->second < unix_time_us) return ExpectedCredential();
  if (logins.credentials_version() < tenant.credentials_version()) {
    if (is_default_role) return generated;
    // The rotation also reaches a default role that was renamed.
    if (std::ranges::count(logins.renamed_roles().owner_names(), role) != 0)
      return ExpectedCredential{.password = tenant.owner_password()};
    if (std::ranges::count(logins.renamed_roles().admin_names(), role) != 0)
      return ExpectedCredential{.password = tenant.admin_password()};
    if (logins.default_roles().size() < 2 && !logins.has_renamed_roles()) return std::nullopt;
  }
  if (logins.roles().empty() && (!is_default_role || logins.default_roles().empty())) return std::nullopt;
  const auto& verifiers = logins.roles().empty() ? logins.default_roles() : logins.roles();
  const auto verifier = verifiers.find(role);
  return ExpectedCredential{.verifier = verifier != verifiers.end() ? verifier->second : ""};
}

}  // namespace baton::proxy
