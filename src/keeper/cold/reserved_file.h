#pragma once

#include "common/file.h"

namespace baton::keeper {

/// Like write_file_atomically, but needs no free space while `content` grows by less than a factor of two.
/// It writes `path` with the suffix ".spare", exchanges the two files, and keeps blocks allocated for both.
Status write_reserved_file(const std::filesystem::path& path, std::string_view content,
                           Durability durability);

}  // namespace baton::keeper
