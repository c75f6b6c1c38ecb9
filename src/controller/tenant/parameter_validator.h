#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "catalog/parameters.h"
#include "common/postgres_runtime.h"

namespace baton::controller {

/// Checks a tenant's settings with the bundled `postgres` program, which reads them and loads the
/// preloaded libraries as a compute does, but allocates no shared memory. Blocking and thread-safe.
class ParameterValidator {
 public:
  /// `directory` is replaced at the first use.
  explicit ParameterValidator(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Returns the size in bytes of the shared memory that the settings need, or InvalidArgument with
  /// PostgreSQL's explanation. An allowed extension or library must be installed unless `previous`, the
  /// record whose settings `tenant` inherits or changes, lists it too.
  StatusOr<uint64_t> validate_settings(const proto::TenantRecord& tenant,
                                       const proto::TenantRecord& previous = {});

 private:
  StatusOr<uint64_t> check_parameters(catalog::Parameters parameters);
  Status create_data_directory();
  Status write_file(const std::string& name, std::string_view content);
  StatusOr<std::string> run_postgres(const catalog::Parameters& parameters,
                                     std::vector<std::string> arguments);

  std::filesystem::path directory_;
  std::mutex mutex_;
  std::optional<PostgresRuntime> runtime_;
  /// Recent successes. Two runs of `postgres` take longer than the rest of a creation.
  std::map<catalog::Parameters, uint64_t> shared_memory_sizes_;
  bool has_data_directory_ = false;
};

}  // namespace baton::controller
