#pragma once

#include <absl/strings/match.h>

#include <string>

#include "environment/requirements.h"
#include "protocol/catalog.pb.h"

namespace baton::catalog {

/// Returns the only agent that may start the tenant's primary during a collation upgrade, or an empty string.
inline std::string get_upgrade_agent_id(const proto::TenantRecord& tenant) {
  for (const auto& [name, value] : tenant.settings()) {
    if (absl::EqualsIgnoreCase(name, environment::kUpgradeAgentParameter)) return value;
  }
  return "";
}

}  // namespace baton::catalog
