#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "protocol/catalog.pb.h"

// The settings that extensions need. A tenant's record stores only those settings.

namespace baton::catalog {

inline constexpr const char* kAllowedExtensionsParameter = "baton.allowed_extensions";
inline constexpr const char* kCronDatabaseParameter = "cron.database_name";
/// "off" in a branch or an import, whose jobs also run in its source.
inline constexpr const char* kCronLaunchParameter = "cron.launch_active_jobs";

/// Extends `tenant`'s settings so that the owner of a database can create and use the extension `name`.
Status enable_extension(std::string name, proto::TenantRecord& tenant);
/// Returns whether enable_extension does more for `name` than to allow it.
bool has_extension_settings(const std::string& name);

/// Returns the elements of the comma-separated setting `name`, which is in lower case.
std::vector<std::string> list_setting_elements(const proto::TenantRecord& tenant, const std::string& name);
bool preloads_library(const proto::TenantRecord& tenant, std::string_view name);

}  // namespace baton::catalog
