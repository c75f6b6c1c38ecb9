#include "roles/role_catalog.h"

#include <absl/strings/ascii.h>

#include "wal/ingest/cluster_state.h"
#include "wal/record/byte_reader.h"

extern "C" {
#include "catalog/pg_authid_d.h"
#include "catalog/pg_shdescription_d.h"
}

namespace baton::roles {
namespace {

using Column = SharedCatalogs::Column;
using Row = SharedCatalogs::Row;

constexpr size_t kMaxCommentBytes = 1024;
constexpr Column kInteger{4, 4};
constexpr Column kBoolean{1, 1};
constexpr Column kText{SharedCatalogs::kVariableSize, 4};
constexpr Column kRoleColumns[] = {kInteger, {NAMEDATALEN, 1}, kBoolean, kBoolean, kBoolean, kBoolean,
                                   kBoolean, kBoolean,         kBoolean, kInteger, kText,    {8, 8}};
constexpr Column kCommentColumns[] = {kInteger, kInteger, kText};
static_assert(std::size(kRoleColumns) == Natts_pg_authid &&
              std::size(kCommentColumns) == Natts_pg_shdescription);

/// Returns 0 for NULL.
template <class Value>
Value get_column(Row row, int attribute_number) {
  return wal::ByteReader(row[attribute_number - 1]).read_value<Value>();
}

bool is_selected(uint32_t oid, std::string_view name, const proto::RoleSelection& selection) {
  return (oid < kFirstUserOid && !name.starts_with("pg_")) || name == kOwnerRole || name == kAdminRole ||
         name == kAgentRole || std::ranges::count(selection.names(), name) != 0 ||
         std::ranges::count(selection.oids(), oid) != 0;
}

Status add_role(SharedCatalogs& catalogs, Row row, const proto::RoleSelection& selection,
                proto::RoleCatalog& catalog) {
  const auto oid = get_column<uint32_t>(row, Anum_pg_authid_oid);
  std::string_view name = row[Anum_pg_authid_rolname - 1];
  name = name.substr(0, name.find('\0'));
  if (!is_selected(oid, name, selection)) return OkStatus();
  // The template has three roles, and three others can have their names.
  if (catalog.roles_size() == 6 + selection.names_size() + selection.oids_size())
    return make_error(StatusCode::kDataLoss, "pg_authid has an unexpected row with oid={}", oid);
  proto::Role& role = *catalog.add_roles();
  role.set_oid(oid);
  role.set_name(std::string(name));
  role.set_can_log_in(get_column<char>(row, Anum_pg_authid_rolcanlogin) != 0);
  role.set_is_superuser(get_column<char>(row, Anum_pg_authid_rolsuper) != 0);
  role.set_can_create_databases(get_column<char>(row, Anum_pg_authid_rolcreatedb) != 0);
  if (!row[Anum_pg_authid_rolvaliduntil - 1].empty()) {
    const auto timestamp = get_column<int64_t>(row, Anum_pg_authid_rolvaliduntil);
    role.set_expiry_time_us(std::min(timestamp, INT64_MAX - wal::kPostgresEpochUnixTimeUs) +
                            wal::kPostgresEpochUnixTimeUs);
  }
  const std::string_view password = row[Anum_pg_authid_rolpassword - 1];
  role.set_has_password(!password.empty());
  ASSIGN_OR_RETURN(const std::string text, catalogs.read_text(password, kMaxVerifierBytes));
  if (is_usable_verifier(text)) role.set_verifier(text);
  return OkStatus();
}

Status add_comment(SharedCatalogs& catalogs, Row row, proto::RoleCatalog& catalog) {
  const auto oid = get_column<uint32_t>(row, Anum_pg_shdescription_objoid);
  const auto class_oid = get_column<uint32_t>(row, Anum_pg_shdescription_classoid);
  const std::string_view stored = row[Anum_pg_shdescription_description - 1];
  const proto::Role* agent = find_role(catalog, kAgentRole);
  if (class_oid == TableSpaceRelationId && oid == GLOBALTABLESPACE_OID) {
    ASSIGN_OR_RETURN(*catalog.mutable_tablespace_comment(), catalogs.read_text(stored, kMaxCommentBytes));
  } else if (class_oid == AuthIdRelationId && agent != nullptr && agent->is_superuser() &&
             oid == agent->oid()) {
    ASSIGN_OR_RETURN(*catalog.mutable_agent_comment(), catalogs.read_text(stored, kMaxCommentBytes));
  }
  return OkStatus();
}

}  // namespace

bool is_usable_verifier(std::string_view text) {
  return text.starts_with("SCRAM-SHA-256") && text.size() <= kMaxVerifierBytes &&
         std::ranges::all_of(text, absl::ascii_isgraph);
}

bool is_role_catalog_key(const PageKey& key) { return key.database == InvalidOid; }

StatusOr<proto::RoleCatalog> read_role_catalog(const wal::StartupState& state, PageSource source,
                                               const proto::RoleSelection& selection) {
  SharedCatalogs catalogs(state, std::move(source));
  proto::RoleCatalog catalog;
  RETURN_IF_ERROR(catalogs.scan_rows(AuthIdRelationId, kRoleColumns,
                                     [&](Row row) { return add_role(catalogs, row, selection, catalog); }));
  RETURN_IF_ERROR(catalogs.scan_rows(SharedDescriptionRelationId, kCommentColumns,
                                     [&](Row row) { return add_comment(catalogs, row, catalog); }));
  return catalog;
}

const proto::Role* find_role(const proto::RoleCatalog& catalog, std::string_view name) {
  const auto role = std::ranges::find(catalog.roles(), name, &proto::Role::name);
  return role != catalog.roles().end() ? &*role : nullptr;
}

}  // namespace baton::roles
