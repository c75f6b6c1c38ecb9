#pragma once

#include <map>
#include <string>
#include <vector>

#include "importer/source_database.h"

namespace baton::importer {

/// Gives roles of the source other names in the tenant.
///
/// A dump and a deparsed definition contain role names as text. So the tenant's roles get the source's names
/// during a restore or a comparison, and all references follow by OID when they are renamed back.
class RoleMap {
 public:
  /// Parses the values of --map-role, each OLD=NEW.
  static StatusOr<RoleMap> parse(const std::vector<std::string>& arguments);
  /// Reads the result of `encode`.
  static StatusOr<RoleMap> decode(const std::string& text);
  /// Returns hexadecimal digits.
  [[nodiscard]] std::string encode() const;

  /// Fails unless each mapped role exists in the source, and no two of its roles get the same name.
  [[nodiscard]] Status check_names(const SourceDatabase& source_database) const;
  [[nodiscard]] bool contains(const std::string& source_name) const { return names_.contains(source_name); }
  [[nodiscard]] const std::map<std::string, std::string>& get_names() const { return names_; }
  void add_role(const std::string& source_name, const std::string& tenant_name) {
    names_[source_name] = tenant_name;
  }

  /// Returns SQL for the tenant's name of the role that the SQL expression `source_name` names in the source.
  [[nodiscard]] std::string make_name_expression(std::string_view source_name) const;
  /// Returns the name that the tenant's role has between the following two calls.
  [[nodiscard]] std::string get_temporary_name(std::string_view tenant_name) const;
  /// `tenant` is a superuser's session.
  [[nodiscard]] Status assign_source_names(PGconn* tenant) const;
  [[nodiscard]] Status assign_tenant_names(PGconn* tenant) const;

 private:
  /// Returns the temporary names by the tenant's.
  [[nodiscard]] std::map<std::string, std::string> list_temporary_names() const;

  /// The tenant's names by the source's.
  std::map<std::string, std::string> names_;
};

}  // namespace baton::importer
