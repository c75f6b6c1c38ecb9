#pragma once

#include <map>
#include <set>
#include <string>

namespace baton::importer {

/// How the rows of a system catalog deviate from the default, which is that each row is an object and each
/// column a property that a dump and its restore preserve. SQL expressions refer to the row as `entry`.
struct CatalogRule {
  /// The catalog is not imported, or the rule of another one covers it.
  bool is_ignored = false;
  /// Replaces a catalog that only superusers can read.
  std::string readable_rows;
  /// The object that a row describes. An empty `object_catalog` is the row's own.
  std::string object_catalog;
  std::string object_id = "entry.oid";
  std::string column_number = "0";
  /// Selects the rows whose properties are compared, as `privilege_condition` does for privileges.
  std::string condition = "true";
  std::set<std::string> ignored_columns;
  /// SQL expressions by name. One that is named after a column replaces it, and is omitted if only the tenant
  /// has that column.
  std::map<std::string, std::string> properties;
  /// What a NULL access control list means.
  std::string default_privileges = "NULL";
  std::string privilege_condition = "true";
};

CatalogRule get_catalog_rule(const std::string& catalog);

}  // namespace baton::importer
