#include "node/data_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/file.h"
#include "common/version.h"

namespace baton::node {
namespace {

constexpr const char* kIdentityFile = "node.identity";
/// A program of 0.1.0 prints the whole file when it refuses the directory.
constexpr const char* kLevelPrefix = "needs Baton 0.2.0 or later with feature_level=";

std::string format_owner(const Node& node) {
  return fmt::format("{} {} of cluster {}\n", node.record.role(), node.get_id(),
                     node.secret.get_cluster_id());
}

}  // namespace

StatusOr<std::optional<uint32_t>> read_directory_level(const Node& node) {
  const std::filesystem::path path = node.data_directory / kIdentityFile;
  const StatusOr<std::string> text = read_file(path);
  // A power loss empties the file if it was restored from a copy without a sync.
  if (absl::IsNotFound(text.status()) || (text.ok() && text->empty())) return std::nullopt;
  RETURN_IF_ERROR(text.status());
  const std::pair<std::string, std::string> fields = absl::StrSplit(*text, kLevelPrefix);
  const auto& [owner, level_text] = fields;
  if (owner != format_owner(node)) {
    return make_error(StatusCode::kFailedPrecondition, "data_dir {} belongs to {:?}, not to {:?}",
                      node.data_directory.string(), owner, format_owner(node));
  }
  uint32_t level = 0;
  if (owner != *text && !absl::SimpleAtoi(level_text, &level))
    return make_error(StatusCode::kDataLoss, "{} has the invalid feature_level={:?}", path.string(),
                      level_text);
  RETURN_IF_ERROR(check_feature_level_is_known(level, "data_dir " + node.data_directory.string()));
  return level;
}

Status write_directory_level(const Node& node, uint32_t level) {
  return write_file_atomically(node.data_directory / kIdentityFile,
                               fmt::format("{}{}{}\n", format_owner(node), kLevelPrefix, level));
}

}  // namespace baton::node
