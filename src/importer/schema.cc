#include "importer/schema.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <future>
#include <set>

#include "importer/obstacles.h"
#include "importer/text_formats.h"

namespace baton::importer {
namespace {

constexpr size_t kMaxReportedDifferenceCount = 100;

/// Options and settings can contain passwords.
bool is_printable(const std::string& property) {
  return property != kDefinitionProperty && property != kSettingProperty &&
         (property == "reloptions" || !property.ends_with("options"));
}

Status make_difference_error(std::vector<std::string> differences) {
  const size_t count = differences.size();
  if (count > kMaxReportedDifferenceCount) {
    differences.resize(kMaxReportedDifferenceCount);
    differences.push_back(fmt::format("and {} more", count - kMaxReportedDifferenceCount));
  }
  for (std::string& difference : differences) std::erase(difference, '"');
  return make_error(StatusCode::kFailedPrecondition,
                    "the tenant's schema or privileges differ from the source's, so make the same changes in "
                    "both:\n  {}",
                    fmt::to_string(fmt::join(differences, "\n  ")));
}

/// The publication of a role that is no superuser lacks the tables that were created after it.
Status check_published_tables(const ImportStream& stream) {
  ASSIGN_OR_RETURN(const std::string tables, stream.list_unpublished_tables());
  if (tables.empty()) return OkStatus();
  return make_error(
      StatusCode::kFailedPrecondition,
      "the source does not publish every table: run ALTER PUBLICATION {} ADD TABLE {} in it, and then "
      "ALTER SUBSCRIPTION {} REFRESH PUBLICATION in the tenant, where these tables must be empty",
      stream.slot_name, tables, kImportSubscription);
}

/// Returns a text that each ALTER PUBLICATION changes. Fails unless the publication has every change of its
/// tables.
StatusOr<std::string> read_publication_version(const ImportStream& stream) {
  // Older servers lack some of these columns.
  constexpr const char* kQuery = R"(
    SELECT concat(p.xmin, ARRAY(SELECT xmin FROM pg_publication_rel WHERE prpubid = p.oid ORDER BY prrelid))
    FROM pg_publication p
    WHERE pubname = $1 AND pubinsert AND pubupdate AND pubdelete AND NOT to_jsonb(p) @> '{"pubtruncate": false}'
      AND NOT EXISTS (SELECT FROM pg_publication_rel r
        WHERE prpubid = p.oid AND coalesce(to_jsonb(r) ->> 'prqual', to_jsonb(r) ->> 'prattrs') IS NOT NULL))";
  ASSIGN_OR_RETURN(std::string version, run_query(stream.source_database, kQuery, {stream.slot_name}));
  if (!version.empty()) return version;
  return make_error(StatusCode::kFailedPrecondition,
                    "the source's publication {} omits changes: remove its row filters and column lists, and "
                    "let it publish insert, update, delete and truncate",
                    stream.slot_name);
}

/// Only a superuser sees the options of every user mapping.
void erase_hidden_options(const SchemaObjects& source_objects, SchemaObjects& tenant_objects) {
  for (auto& [name, tenant_object] : tenant_objects) {
    const auto entry = source_objects.find(name);
    if (entry != source_objects.end() && !entry->second.properties.contains("umoptions"))
      tenant_object.properties.erase("umoptions");
  }
}

/// Gives the objects of the tenant's default role the owners that they have in the source.
void replace_default_owner(const SchemaObjects& source_objects, SchemaObjects& tenant_objects) {
  const std::string default_owner = fmt::format("\"{}\"", kOwnerRole);
  for (auto& [name, tenant_object] : tenant_objects) {
    const auto entry = source_objects.find(name);
    if (entry == source_objects.end()) continue;
    for (auto& [property, value] : tenant_object.properties) {
      if (property.ends_with("owner") && value == default_owner &&
          entry->second.properties.contains(property))
        value = entry->second.properties.at(property);
    }
  }
}

/// Returns the names of the privileges of the entry of pg_default_acl that is named `entry_name`.
std::vector<std::string> list_default_grants(const SchemaObjects& objects, const std::string& entry_name) {
  const std::string infix = fmt::format(" ON {} TO ", entry_name);
  std::vector<std::string> names;
  for (const auto& [name, object] : objects) {
    if (object.catalog.empty() && absl::StrContains(name, infix)) names.push_back(name);
  }
  return names;
}

/// Assigns each default privilege of the tenant's default role to a role that has it in the source. The name
/// of such an entry contains its role.
void replace_default_grantor(const SchemaObjects& source_objects, SchemaObjects& tenant_objects) {
  const auto make_prefix = [](std::string_view role) {
    return fmt::format("default acl for role {} ", role);
  };
  const std::string prefix = make_prefix(fmt::format("\"{}\"", kOwnerRole));
  std::vector<std::string> entry_names;
  for (const auto& [name, object] : tenant_objects) {
    if (name.starts_with(prefix) && !source_objects.contains(name)) entry_names.push_back(name);
  }
  for (const std::string& entry_name : entry_names) {
    const std::vector<std::string> grants = list_default_grants(tenant_objects, entry_name);
    // The best entry of the source has all of these grants, and the most that the tenant lacks.
    SchemaObjects best_additions;
    bool is_matched = false;
    for (const auto& [source_name, source_object] : source_objects) {
      if (source_object.catalog != "pg_default_acl") continue;
      const std::string& role = source_object.properties.at("defaclrole");
      if (source_name != make_prefix(role) + entry_name.substr(prefix.size())) continue;
      std::set<std::string> missing_grants;
      for (const std::string& grant : grants)
        missing_grants.insert(absl::StrReplaceAll(grant, {{entry_name, source_name}}));
      SchemaObjects additions = {{source_name, source_object}};
      for (const std::string& grant : list_default_grants(source_objects, source_name)) {
        // The comparison omits the default role's own privileges.
        if (missing_grants.erase(grant) > 0 || grant.ends_with(" TO " + role)) additions.try_emplace(grant);
      }
      std::erase_if(additions, [&](const auto& entry) { return tenant_objects.contains(entry.first); });
      if (!missing_grants.empty()) continue;
      is_matched = true;
      if (additions.size() > best_additions.size()) best_additions = std::move(additions);
    }
    if (!is_matched) continue;
    tenant_objects.erase(entry_name);
    for (const std::string& grant : grants) tenant_objects.erase(grant);
    tenant_objects.merge(best_additions);
  }
}

StatusOr<Session> apply_deparse_settings(StatusOr<Session> session) {
  RETURN_IF_ERROR(session.status());
  RETURN_IF_ERROR(
      run_statement(session->get(), fmt::format("{} {}", kDeparseSettings, kNoTimeoutsQuery)).status());
  return session;
}

}  // namespace

StatusOr<Session> open_deparse_session(const std::string& url) {
  return apply_deparse_settings(open_session(url, kDumpApplicationName));
}

StatusOr<Session> open_deparse_session(const SourceDatabase& source_database) {
  return apply_deparse_settings(source_database.open_session(kDumpApplicationName));
}

Status SchemaComparison::compare_objects(bool accepts_default_owner) {
  RETURN_IF_ERROR(check_builtin_text_search(stream_.source_database, stream_.tenant_url));
  ASSIGN_OR_RETURN(const Session source, open_deparse_session(stream_.source_database));
  ASSIGN_OR_RETURN(const Session tenant, open_deparse_session(stream_.tenant_url));
  // The source may have revoked everything from its role since the import.
  ASSIGN_OR_RETURN(const bool was_limited, stream_.was_default_role_limited());
  ASSIGN_OR_RETURN(const bool is_limited, has_limited_default_role(source.get(), role_map_));
  RoleFilter filter{.ignored_role = std::string(was_limited || is_limited ? "" : kOwnerRole)};
  ASSIGN_OR_RETURN(filter.parameter_names,
                   run_query(tenant.get(), "SELECT array_agg(lower(name)) FROM pg_settings"));
  auto source_result =
      std::async(std::launch::async, [&] { return read_objects(source.get(), filter, /*is_tenant=*/false); });
  ASSIGN_OR_RETURN(SchemaObjects tenant_objects, read_objects(tenant.get(), filter, /*is_tenant=*/true));
  ASSIGN_OR_RETURN(const SchemaObjects source_objects, source_result.get());
  ASSIGN_OR_RETURN(const bool is_superuser, stream_.source_database.has_superuser());
  if (!is_superuser) erase_hidden_options(source_objects, tenant_objects);
  if (accepts_default_owner && !filter.ignored_role.empty()) {
    replace_default_owner(source_objects, tenant_objects);
    replace_default_grantor(source_objects, tenant_objects);
  }

  ASSIGN_OR_RETURN(const std::string own_role_name,
                   run_query(source.get(), fmt::format("SELECT quote_ident({})",
                                                       role_map_.make_name_expression("session_user"))));

  std::vector<std::string> differences;
  for (const auto& [name, source_object] : source_objects) {
    if (const auto entry = tenant_objects.find(name); entry == tenant_objects.end()) {
      const auto value = source_object.properties.find(kSettingProperty);
      if (value == source_object.properties.end() ||
          !is_required_parser_setting(name, value->second, own_role_name))
        differences.push_back("only the source has " + name);
    } else if (source_object.properties != entry->second.properties) {
      RETURN_IF_ERROR(compare_properties(tenant.get(), name, source_object, entry->second, differences));
    }
  }
  for (const auto& [name, tenant_object] : tenant_objects) {
    if (source_objects.contains(name)) continue;
    const std::optional<std::string> parameter = get_default_setting_name(name);
    if (!parameter || !settings_.is_inherited(*parameter, tenant_object.properties.at(kSettingProperty)))
      differences.push_back("only the tenant has " + name);
  }
  return differences.empty() ? OkStatus() : make_difference_error(std::move(differences));
}

Status SchemaComparison::check_schemas() {
  Obstacles obstacles;
  obstacles.add_copy_obstacles(stream_.source_database, role_map_);
  obstacles.add_follow_obstacles(stream_.source_database);
  RETURN_IF_ERROR(obstacles.get_status());
  RETURN_IF_ERROR(compare_objects(/*accepts_default_owner=*/false));
  RETURN_IF_ERROR(check_published_tables(stream_));
  ASSIGN_OR_RETURN(const std::string version, read_publication_version(stream_));
  // The checksums since the previous call do not cover what the publication omitted after them.
  if (std::exchange(publication_version_, version).value_or(version) != version) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the source's publication {} has changed during the cutover: repeat the command",
                      stream_.slot_name);
  }
  return stream_.check_subscribed_tables();
}

StatusOr<SchemaObjects> SchemaComparison::read_objects(PGconn* session, RoleFilter filter,
                                                       bool is_tenant) const {
  if (!is_tenant) filter.role_map = role_map_;
  RETURN_IF_ERROR(run_statement(session, "BEGIN").status());
  ASSIGN_OR_RETURN(SchemaObjects role_objects, read_role_objects(session, filter));
  if (is_tenant) RETURN_IF_ERROR(role_map_.assign_source_names(session));
  ASSIGN_OR_RETURN(SchemaObjects objects,
                   reader_.read_objects(session, role_map_.get_temporary_name(filter.ignored_role)));
  objects.merge(role_objects);
  return objects;
}

Status SchemaComparison::compare_properties(PGconn* tenant, const std::string& name,
                                            const SchemaObject& source_object,
                                            const SchemaObject& tenant_object,
                                            std::vector<std::string>& differences) {
  std::map<std::string, std::pair<std::optional<std::string>, std::optional<std::string>>> value_pairs;
  for (const auto& [property, value] : source_object.properties) value_pairs[property].first = value;
  for (const auto& [property, value] : tenant_object.properties) value_pairs[property].second = value;
  for (const auto& [property, values] : value_pairs) {
    const auto& [source_value, tenant_value] = values;
    if (source_value == tenant_value) continue;
    if (property == kDefinitionProperty && source_value && tenant_value) {
      ASSIGN_OR_RETURN(const bool is_equivalent,
                       definitions_.is_equivalent(tenant, *source_value, tenant_object));
      if (is_equivalent) continue;
    }
    differences.push_back(is_printable(property)
                              ? fmt::format("{}: {} is {} in the source and {} in the tenant", name, property,
                                            source_value.value_or("NULL"), tenant_value.value_or("NULL"))
                              : fmt::format("{}: {} differs", name, property));
  }
  return OkStatus();
}

}  // namespace baton::importer
