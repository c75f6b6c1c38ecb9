#pragma once

#include <string>
#include <vector>

#include "importer/role_map.h"

namespace baton::importer {

/// The reasons for which an import or a cutover is refused.
class Obstacles {
 public:
  /// Adds the message of a failed check.
  void add_error(const Status& status);
  /// Adds those of restoring a dump of the source, as the role of --from would take it.
  void add_copy_obstacles(const SourceDatabase& source_database, const RoleMap& role_map);
  /// Adds those for which a subscription would miss a change, or a cutover could not close the source.
  void add_follow_obstacles(const SourceDatabase& source_database);
  /// Adds those of creating the slots of an import and of its checksums, and of applying later changes.
  void add_slot_obstacles(const SourceDatabase& source_database);
  /// Fails, naming each obstacle.
  [[nodiscard]] Status get_status() const;

 private:
  void add_rows(const SourceDatabase& source_database, const std::string& query,
                std::string_view prefix = "");

  std::vector<std::string> descriptions_;
};

/// Fails if either database has changed a built-in text search configuration or dictionary, and they differ.
Status check_builtin_text_search(const SourceDatabase& source_database, const std::string& tenant_url);

/// Returns whether the source has what only a trial restore can check: an extension of an older version, or a
/// materialized view whose function may use an unqualified name or an unpopulated view.
StatusOr<bool> may_refuse_schema(const SourceDatabase& source_database);

/// Describes what an import from this source does not carry over or guarantee.
StatusOr<std::vector<std::string>> list_limitations(const SourceDatabase& source_database,
                                                    const RoleMap& role_map, bool follows_source);

}  // namespace baton::importer
