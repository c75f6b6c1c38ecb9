#pragma once

#include <filesystem>

#include "environment/requirements.h"

namespace baton::environment {

/// Returns the fingerprint of `resource` as this process sees it. The C library never reloads a locale or
/// repeats a failed lookup, so a long-running process must use the program baton_probe instead.
/// `installation` is as in source_files.h. No other thread may use the process's locale meanwhile.
Fingerprint compute_fingerprint(const std::filesystem::path& installation, const Resource& resource);

}  // namespace baton::environment
