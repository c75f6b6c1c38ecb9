#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "importer/source_database.h"

namespace baton::importer {

/// Keeps PGTZ and PGDATESTYLE, which describe the command's machine, out of its sessions.
void unset_client_settings();

/// The source server's parameters that affect the application's sessions and jobs, such as search_path. The
/// sessions of an import do not use them.
struct SessionDefaults {
  /// By parameter name, without the built-in defaults.
  std::map<std::string, std::string> values;
  /// Describes each parameter that may be missing from `values`.
  std::vector<std::string> limitations;
};

StatusOr<SessionDefaults> read_session_defaults(const SourceDatabase& source_database,
                                                const std::string& tenant_url);

/// The source's values of the parameters that an expression's result can depend on.
///
/// Invariant: the tenant computes generated columns, indexes and materialized views with these values, and
/// its later sessions either have them too, or get the same index entries.
class SourceSettings {
 public:
  /// Reads the values that a session of `source_database` has, and compares them with those of `tenant_url`.
  static StatusOr<SourceSettings> read(const SourceDatabase& source_database, const std::string& tenant_url);

  /// Describes each value of the source's server that the tenant does not get.
  [[nodiscard]] std::vector<std::string> list_limitations() const;
  /// Fails if the source has stored results that can depend on a value which the tenant rejects.
  [[nodiscard]] Status check_availability(bool ignores_locale) const;
  /// Returns the values of the source's server that the tenant's server can have before the restore. Omits
  /// custom parameters, which can be secrets.
  [[nodiscard]] std::map<std::string, std::string> list_server_values() const;
  /// Returns the text to append to the result of make_import_url, for restoring rows and indexes. It can name
  /// a text search configuration of the dump.
  [[nodiscard]] std::string make_restore_options() const;
  [[nodiscard]] Status apply_to_session(PGconn* tenant) const;
  /// Makes the values defaults of the tenant's database, unless that has its own or `is_excluded` for the
  /// parameter's name. Of those that only the role of --from has, `includes_role_values` adds the time zone,
  /// the date and interval styles and the text search configuration.
  [[nodiscard]] Status store_defaults(const std::string& tenant_url, bool includes_role_values,
                                      const std::function<bool(const std::string&)>& is_excluded) const;
  /// Returns whether store_defaults can have stored `value`.
  [[nodiscard]] bool is_inherited(const std::string& name, const std::string& value) const;
  /// Fails if the settings of the tenant's database or of a role would give an index other entries.
  [[nodiscard]] Status check_indexes(const std::string& tenant_url) const;

 private:
  struct Setting {
    /// In lowercase.
    std::string name;
    std::string value;
    std::string tenant_value;
    /// A custom parameter is then NULL, which differs from an empty `tenant_value`.
    bool is_unset_in_tenant = false;
    bool is_of_role = false;
    bool is_of_database = false;
    bool is_available = true;
    /// False for a custom parameter that the source lacks, or that only the sessions of --from have. It can
    /// grant access, so `value` is then the tenant's.
    bool is_copied = true;
  };

  [[nodiscard]] std::vector<Setting> list_differences() const;

  std::vector<Setting> settings_;
  bool has_dependent_results_ = false;
};

}  // namespace baton::importer
