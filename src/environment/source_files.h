#pragma once

#include <filesystem>

#include "environment/requirements.h"

// `installation` is the directory that contains PostgreSQL's bin, lib and share.

namespace baton::environment {

/// Returns the file that PostgreSQL opens for `resource`, which need not exist. For an extension this is its
/// control file, and for a locale an empty path.
std::filesystem::path find_source_file(const std::filesystem::path& installation, const Resource& resource);

/// Returns a value that changes when a file that determines the fingerprint of `resource` is created, changed
/// or removed. Reads only metadata.
std::string read_source_stamp(const std::filesystem::path& installation, const Resource& resource);

}  // namespace baton::environment
