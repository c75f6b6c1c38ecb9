#pragma once

#include "protocol/roles.pb.h"
#include "roles/shared_catalogs.h"

namespace baton::roles {

/// Only the template's roles have lower oids.
inline constexpr uint32_t kFirstUserOid = 16384;
/// An ordinary verifier has 133 bytes, and libpq refuses a salt of 2,000.
inline constexpr size_t kMaxVerifierBytes = 16384;

/// Any other value of rolpassword opens no connection through a proxy, and so counts as no password.
bool is_usable_verifier(std::string_view text);

/// Returns whether read_role_catalog may read `key`.
bool is_role_catalog_key(const PageKey& key);

/// `state` is the primary's state at the position of `source`. Blocks.
StatusOr<proto::RoleCatalog> read_role_catalog(const wal::StartupState& state, PageSource source,
                                               const proto::RoleSelection& selection);

/// Returns null if `catalog` has no role with `name`.
const proto::Role* find_role(const proto::RoleCatalog& catalog, std::string_view name);

}  // namespace baton::roles
