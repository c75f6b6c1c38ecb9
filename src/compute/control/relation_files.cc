#include "compute/control/relation_files.h"

#include <charconv>
#include <filesystem>
#include <optional>

#include "compute/postgres_api.h"

extern "C" {
#include "catalog/pg_tablespace_d.h"
#include "common/relpath.h"
#include "storage/fd.h"
}

namespace baton::compute {
namespace {

namespace fs = std::filesystem;

/// Returns the numbers of the entries that are named by a number and `suffix`.
std::vector<uint32_t> list_numbered_entries(const fs::path& directory, std::string_view suffix = "") {
  std::vector<uint32_t> numbers;
  DIR* stream = AllocateDir(directory.c_str());
  if (stream == nullptr && errno == ENOENT) return numbers;
  while (const dirent* entry = ReadDir(stream, directory.c_str())) {
    const std::string_view name = entry->d_name;
    uint32_t number = 0;
    const auto [rest, error] = std::from_chars(name.begin(), name.end(), number);
    if (error == std::errc() && rest == suffix) numbers.push_back(number);
  }
  FreeDir(stream);
  return numbers;
}

}  // namespace

std::vector<RelationFile> list_relation_files(std::string_view suffix) {
  std::vector<RelationFile> files;
  const auto add_tablespace = [&](uint32_t tablespace, const fs::path& directory) {
    for (const uint32_t database : list_numbered_entries(directory)) {
      for (const uint32_t relation : list_numbered_entries(directory / std::to_string(database), suffix))
        files.push_back({tablespace, database, relation});
    }
  };
  add_tablespace(DEFAULTTABLESPACE_OID, "base");
  for (const uint32_t tablespace : list_numbered_entries("pg_tblspc"))
    add_tablespace(tablespace,
                   fs::path("pg_tblspc") / std::to_string(tablespace) / TABLESPACE_VERSION_DIRECTORY);
  return files;
}

}  // namespace baton::compute
