#include "catalog/extensions.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <filesystem>
#include <map>

namespace baton::catalog {
namespace {

constexpr size_t kMaxNameBytes = 63;
constexpr const char* kPreloadParameter = "shared_preload_libraries";

struct ListElements {
  std::string parameter;
  std::vector<std::string> elements;
};

const std::map<std::string, ListElements>& get_extension_settings() {
  static const std::map<std::string, ListElements> settings = {
      {"pg_cron", {kPreloadParameter, {"pg_cron"}}},
      {"pg_stat_statements", {kPreloadParameter, {"pg_stat_statements"}}},
      {"pgaudit", {kPreloadParameter, {"pgaudit"}}},
      {"postgis", {kAllowedExtensionsParameter, {"postgis_topology"}}},
      // The setting replaces PostgreSQL's default, which has the first two.
      {"wal2json", {"output_plugin_libraries", {"pgoutput", "test_decoding", "wal2json"}}}};
  return settings;
}

void add_setting_elements(const ListElements& addition, proto::TenantRecord& tenant) {
  for (const std::string& element : addition.elements) {
    if (std::ranges::count(list_setting_elements(tenant, addition.parameter), element) > 0) continue;
    std::string& value = (*tenant.mutable_settings())[addition.parameter];
    value += value.empty() ? element : "," + element;
  }
}

}  // namespace

Status enable_extension(std::string name, proto::TenantRecord& tenant) {
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-';
  };
  if (name.empty() || name.size() > kMaxNameBytes || !std::ranges::all_of(name, is_name_character)) {
    return make_error(StatusCode::kInvalidArgument,
                      "extension name {:?} does not consist of 1 to {} letters, digits, '_' and '-'",
                      name.substr(0, 2 * kMaxNameBytes), kMaxNameBytes);
  }
  absl::AsciiStrToLower(&name);
  if (name == "pgvector") name = "vector";
  // An output plugin has no SQL objects.
  if (name == "wal2json") {
    (*tenant.mutable_settings())["wal_level"] = "logical";
  } else {
    add_setting_elements({kAllowedExtensionsParameter, {name}}, tenant);
  }
  if (has_extension_settings(name)) add_setting_elements(get_extension_settings().at(name), tenant);
  return OkStatus();
}

bool has_extension_settings(const std::string& name) { return get_extension_settings().contains(name); }

std::vector<std::string> list_setting_elements(const proto::TenantRecord& tenant, const std::string& name) {
  const auto setting = tenant.settings().find(name);
  if (setting == tenant.settings().end()) return {};
  return absl::StrSplit(setting->second, absl::ByAnyChar(", \""), absl::SkipEmpty());
}

bool preloads_library(const proto::TenantRecord& tenant, std::string_view name) {
  return std::ranges::any_of(list_setting_elements(tenant, kPreloadParameter),
                             [&](const std::filesystem::path& path) { return path.stem() == name; });
}

}  // namespace baton::catalog
