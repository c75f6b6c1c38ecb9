#pragma once

#include <filesystem>
#include <string_view>

#include "common/status.h"
#include "common/units.h"

/// Bulk file operations on a disk that a keeper may share. A journal write waits for the requests that are
/// queued before it, so these functions issue small requests, one at a time (journal/keeper-journal.md).
namespace baton {

inline constexpr uint64_t kBackgroundRequestBytes = 256 * kKiB;

/// Writes `data` and waits for its writeback, in pieces of kBackgroundRequestBytes. The data stays in the
/// page cache unless `descriptor` has O_DIRECT, and is durable only after a sync.
Status write_in_small_requests(int descriptor, std::string_view data, uint64_t offset);

/// Removes a file; a missing one is no error. A large file's removal is synced and its blocks are then freed
/// in steps, each of which is one discard request. A file that is still open, mapped or linked elsewhere
/// keeps its content, but an `open` that is concurrent with this call can get a truncated file.
Status remove_file_in_steps(const std::filesystem::path& path);

}  // namespace baton
