#pragma once

#include <filesystem>

#include "common/status.h"

namespace baton::agent {

/// Returns an error unless a file can be written in `directory` and its file system has `required_bytes`
/// available. Blocks.
Status check_disk(const std::filesystem::path& directory, uint64_t required_bytes);

}  // namespace baton::agent
