#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/process.h"

namespace baton {

/// Runs the bundled PostgreSQL server programs, which refuse to run as root. A root parent runs them as
/// an unprivileged user, from a copy under /var/cache/baton if that user cannot reach the installation.
class PostgresRuntime {
 public:
  /// The value for -D. It names the child's working directory without traversing its parents.
  static constexpr const char* kDataDirectory = "/proc/self/cwd";

  /// `user_name` is ignored unless the caller is root.
  static StatusOr<PostgresRuntime> open(const std::string& user_name = "nobody");

  /// Returns options that run bin/`program` in `working_directory` with a minimal environment.
  [[nodiscard]] ProcessOptions make_options(std::string_view program, std::vector<std::string> arguments,
                                            const std::filesystem::path& working_directory) const;

  /// Makes `path`, recursively, the property of the user that runs the programs.
  Status transfer_ownership(const std::filesystem::path& path) const;

  /// Replaces `path` with an empty directory of mode 0700 that the programs can use.
  Status create_private_directory(const std::filesystem::path& path) const;

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }

 private:
  std::filesystem::path directory_;
  std::optional<UserId> user_;
};

}  // namespace baton
