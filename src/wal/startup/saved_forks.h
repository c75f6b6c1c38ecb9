#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>

#include "common/status.h"

// A primary downloads an unlogged relation that a clean stop saved at its first use. A file in its data
// directory lists these main forks, so that their need for disk space is known without a page server. No data
// depends on it.

namespace baton::wal {

/// Sizes in bytes, by path relative to the data directory.
using SavedForkSizes = std::map<std::string, uint64_t>;

/// Appends to the list. A later entry replaces an earlier one, so a dropped fork gets the size 0.
Status record_saved_forks(const std::filesystem::path& data_directory, const SavedForkSizes& sizes);

/// Returns the size of the listed forks that have no local file and whose database exists. Blocks.
uint64_t measure_pending_download_bytes(const std::filesystem::path& data_directory);

}  // namespace baton::wal
