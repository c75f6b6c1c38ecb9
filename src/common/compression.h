#pragma once

#include <string>
#include <string_view>

#include "common/status.h"

namespace baton {

/// Returns `content` as one zstd frame, at the fastest regular level.
std::string compress_bytes(std::string_view content);

/// Replaces `content`. Returns DataLoss unless `frame` is empty or a zstd frame of at most `max_size_bytes`.
Status decompress_bytes(std::string_view frame, size_t max_size_bytes, std::string& content);

}  // namespace baton
