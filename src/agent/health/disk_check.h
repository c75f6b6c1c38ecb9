#pragma once

#include <filesystem>

#include "common/status.h"
#include "common/units.h"

namespace baton::agent {

/// Returns an error unless a file can be written in `directory` and its file system has `required_bytes`
/// available. Blocks.
Status check_disk(const std::filesystem::path& directory, uint64_t required_bytes);

/// Returns how long the disk of `directory` takes for `write_count` consecutive writes that bypass the page
/// cache, without the time in which the thread waits for a CPU. `size_bytes` is a multiple of 4 KiB. Blocks.
StatusOr<Duration> time_direct_writes(const std::filesystem::path& directory, int write_count,
                                      size_t size_bytes);

}  // namespace baton::agent
