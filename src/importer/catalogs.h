#pragma once

#include <map>
#include <string>

#include "importer/source_database.h"

namespace baton::importer {

/// The text of this property depends on the version of PostgreSQL.
inline constexpr const char* kDefinitionProperty = "definition";

struct SchemaObject {
  /// The arguments of pg_identify_object. Empty for a privilege, a role or a setting.
  std::string catalog;
  std::string oid;
  /// Omits NULL values.
  std::map<std::string, std::string> properties;
};

/// By a description that is equal in all versions of PostgreSQL.
using SchemaObjects = std::map<std::string, SchemaObject>;

/// Describes the objects and privileges that a dump of a database has.
///
/// Invariant: every column of every catalog that both servers have is part of the description, unless it is
/// listed as physical, derived or not imported. So an omission in those lists causes a difference, and cannot
/// hide one.
class CatalogReader {
 public:
  /// Reads which catalogs and columns both servers have.
  static StatusOr<CatalogReader> create(const SourceDatabase& source_database, const std::string& tenant_url);

  /// `session` has kDeparseSettings. Omits the privileges of the role `ignored_grantee`, which may be empty.
  StatusOr<SchemaObjects> read_objects(PGconn* session, const std::string& ignored_grantee) const;

 private:
  std::string object_query_;
  std::string privilege_query_;
  /// By catalog: the names of the values in a row of `object_query_`.
  std::map<std::string, std::vector<std::string>> property_names_;
};

}  // namespace baton::importer
