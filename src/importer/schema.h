#pragma once

#include "importer/definitions.h"
#include "importer/roles.h"
#include "importer/settings.h"
#include "importer/stream.h"

namespace baton::importer {

/// These affect how names and constants are deparsed and parsed. Which names are keywords depends on the
/// version.
inline constexpr std::string_view kDeparseSettings =
    "SET DateStyle = ISO; SET IntervalStyle = postgres; SET TimeZone = UTC; SET extra_float_digits = 3; "
    "SET bytea_output = hex; SET standard_conforming_strings = on; SET check_function_bodies = off; "
    "SET quote_all_identifiers = on;";

/// Opens a session with kDeparseSettings and without timeouts.
StatusOr<Session> open_deparse_session(const std::string& url);
StatusOr<Session> open_deparse_session(const SourceDatabase& source_database);

/// Compares the schemas, privileges, roles and settings of an import's source and tenant, in both directions.
/// Logical replication omits their changes.
class SchemaComparison {
 public:
  SchemaComparison(ImportStream stream, CatalogReader reader, RoleMap role_map, SourceSettings settings)
      : stream_(std::move(stream)),
        reader_(std::move(reader)),
        role_map_(std::move(role_map)),
        settings_(std::move(settings)) {}

  /// Fails, naming the differences. With `accepts_default_owner`, an object of the tenant's default role can
  /// have any owner in a source that lacks this role.
  Status compare_objects(bool accepts_default_owner);
  /// Also fails if the import's subscription could miss a change.
  Status check_schemas();

 private:
  /// Leaves `session` in a transaction that must not commit. The tenant's roles have the source's names in
  /// it.
  StatusOr<SchemaObjects> read_objects(PGconn* session, RoleFilter filter, bool is_tenant) const;
  /// Adds a line to `differences` for each property that differs.
  Status compare_properties(PGconn* tenant, const std::string& name, const SchemaObject& source_object,
                            const SchemaObject& tenant_object, std::vector<std::string>& differences);

  ImportStream stream_;
  CatalogReader reader_;
  RoleMap role_map_;
  SourceSettings settings_;
  std::optional<std::string> publication_version_;
  DefinitionComparison definitions_;
};

}  // namespace baton::importer
