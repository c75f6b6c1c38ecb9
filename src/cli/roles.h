#pragma once

#include <string>
#include <vector>

#include "runtime/settings.h"

namespace baton::cli {

std::vector<std::string> list_roles();

/// Returns the error that run_role would return for invalid settings, without any side effect.
Status check_role_settings(const std::string& role, Settings settings);

/// Runs a node in this process. Returns only if it cannot start.
Status run_role(const std::string& role, Settings settings);

}  // namespace baton::cli
