#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "common/status.h"
#include "protocol/wal.pb.h"

namespace baton::wal {

/// Builds the input of extract_archive.
class ArchiveWriter {
 public:
  /// Adds a directory if `path` ends with a slash, otherwise a byte range of a file. Gaps read as zeros.
  void add_entry(std::string_view path, std::string_view content = {}, uint64_t offset = 0);

  [[nodiscard]] std::string encode_archive() const;

 private:
  proto::StartupArchive message_;
};

/// Writes an archive's files into the existing `data_directory`, without syncing.
Status extract_archive(std::string_view archive, const std::filesystem::path& data_directory);

}  // namespace baton::wal
