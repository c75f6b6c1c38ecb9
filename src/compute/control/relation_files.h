#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

namespace baton::compute {

struct RelationFile {
  uint32_t tablespace = 0;
  uint32_t database = 0;
  uint32_t relation = 0;
};

/// Returns the files in the databases' directories whose name is a relation number followed by `suffix`.
std::vector<RelationFile> list_relation_files(std::string_view suffix);

}  // namespace baton::compute
