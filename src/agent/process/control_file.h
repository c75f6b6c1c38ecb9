#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "common/status.h"

namespace baton::agent {

/// By name, the primary's parameters that a hot standby must at least match.
using PrimaryLimits = std::map<std::string, int>;

/// Writes the files that a postmaster reads before its start gate. The start-up archive replaces them.
Status write_placeholder_files(const std::filesystem::path& data_directory);

/// Reads the pg_control in `data_directory`, which a replica updates as it replays parameter changes.
StatusOr<PrimaryLimits> read_primary_limits(const std::filesystem::path& data_directory);

}  // namespace baton::agent
