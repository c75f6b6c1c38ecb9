#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "common/status.h"

namespace baton::agent {

/// Writes the files that a postmaster reads before its start gate. The start-up archive replaces them.
Status write_placeholder_files(const std::filesystem::path& data_directory);

/// Returns, by name, the primary's parameters that a hot standby must at least match, from the
/// pg_control in `data_directory`.
StatusOr<std::map<std::string, int>> read_primary_limits(const std::filesystem::path& data_directory);

}  // namespace baton::agent
