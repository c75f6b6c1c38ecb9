#include "controller/tenant/parameter_validator.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "catalog/extensions.h"
#include "common/confinement.h"
#include "common/units.h"
#include "protocol/compute.pb.h"

namespace baton::controller {
namespace {

/// Preloading this missing library ends the server once all others have checked their parameters.
constexpr const char* kSentinelLibrary = "baton_end_of_validation";
constexpr size_t kMaxCachedResultCount = 64;

/// Returns InvalidArgument if `output` has a message about the configuration.
Status check_messages(const std::string& output) {
  // PostgreSQL logs the errors of its configuration file, and then ends before it loads a library.
  const bool has_loaded_libraries = absl::StrContains(output, fmt::format("\"{}\"", kSentinelLibrary));
  std::vector<std::string> messages;
  for (absl::string_view line : absl::StrSplit(output, '\n')) {
    const std::pair<std::string, std::string> parts = absl::StrSplit(line, absl::MaxSplits(":  ", 1));
    const auto& [severity, text] = parts;
    // Page servers cannot replay the records of a custom resource manager.
    const bool is_library_notice = has_loaded_libraries && severity.ends_with("LOG") &&
                                   !absl::StrContains(text, "custom resource manager");
    if (text.empty() || absl::StrContains(text, kSentinelLibrary) || absl::StrContains(severity, "DEBUG") ||
        absl::StrContains(severity, "LOCATION") || absl::StrContains(text, "contains errors") ||
        absl::StrContains(text, "is shut down") || is_library_notice) {
      continue;
    }
    messages.push_back(text.substr(0, text.find(" in file \"")));
  }
  if (messages.empty()) return OkStatus();
  return make_error(StatusCode::kInvalidArgument, "PostgreSQL rejects the settings: {}",
                    fmt::join(messages, "; "));
}

/// Checks that `directory` has the file NAME + `suffix` for each NAME in the setting `parameter` that
/// `previous` does not list.
Status check_listed_files(const proto::TenantRecord& tenant, const proto::TenantRecord& previous,
                          const std::string& parameter, const std::filesystem::path& directory,
                          const std::string& suffix) {
  const auto previous_names = catalog::list_setting_elements(previous, parameter);
  for (const std::string& name : catalog::list_setting_elements(tenant, parameter)) {
    if (std::ranges::count(previous_names, name) > 0) continue;
    const std::filesystem::path path = directory / (name + suffix);
    if (std::error_code error; absl::StrContains(name, '/') || !std::filesystem::exists(path, error)) {
      return make_error(StatusCode::kInvalidArgument,
                        "{} lists {:?}, which is not installed: {} has no file {}{} (in a checkout, `./baton "
                        "build-extensions` installs the bundled ones)",
                        parameter, name, directory.string(), name, suffix);
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<uint64_t> ParameterValidator::validate_settings(const proto::TenantRecord& tenant,
                                                         const proto::TenantRecord& previous) {
  const catalog::Parameters parameters = catalog::get_effective_parameters(tenant);
  const std::lock_guard lock(mutex_);
  if (!shared_memory_sizes_.contains(parameters)) {
    ASSIGN_OR_RETURN(const uint64_t size_bytes, check_parameters(parameters));
    if (shared_memory_sizes_.size() == kMaxCachedResultCount) shared_memory_sizes_.clear();
    shared_memory_sizes_[parameters] = size_bytes;
  }
  BATON_CHECK(runtime_.has_value());
  const std::filesystem::path installation = runtime_->get_directory();
  RETURN_IF_ERROR(check_listed_files(tenant, previous, catalog::kAllowedExtensionsParameter,
                                     installation / "share/extension", ".control"));
  RETURN_IF_ERROR(
      check_listed_files(tenant, previous, "baton.stateless_libraries", installation / "lib", ".so"));
  return shared_memory_sizes_.at(parameters);
}

StatusOr<uint64_t> ParameterValidator::check_parameters(catalog::Parameters parameters) {
  if (!has_data_directory_) RETURN_IF_ERROR(add_context(create_data_directory(), "cannot validate settings"));

  // A library only warns about an invalid value, and -C would suppress that warning.
  const std::string libraries = parameters["shared_preload_libraries"] + "," + kSentinelLibrary;
  const std::string output(
      run_postgres(parameters, {"--log_min_messages=warning", "--log_error_verbosity=default",
                                "--log_line_prefix=", "--shared_preload_libraries=" + libraries})
          .status()
          .message());
  RETURN_IF_ERROR(check_messages(output));

  const StatusOr<std::string> size_text = run_postgres(parameters, {"-C", "shared_memory_size"});
  uint64_t size_mib = 0;
  if (size_text.ok() && absl::SimpleAtoi(*size_text, &size_mib)) return size_mib * kMiB;
  const std::string failure = size_text.value_or(std::string(size_text.status().message()));
  RETURN_IF_ERROR(check_messages(failure));
  return make_error(StatusCode::kInvalidArgument, "PostgreSQL rejects the settings: {}", failure);
}

/// Bootstrap mode without input writes the control file, which is all that validation reads.
Status ParameterValidator::create_data_directory() {
  ASSIGN_OR_RETURN(runtime_, PostgresRuntime::open());
  RETURN_IF_ERROR(runtime_->create_private_directory(directory_));
  for (const char* name :
       {"global", "base/1", "pg_dynshmem", "pg_notify", "pg_wal/archive_status", "pg_xact",
        "pg_logical/mappings", "pg_logical/snapshots", "pg_replslot", "pg_commit_ts", "pg_twophase",
        "pg_tblspc", "pg_subtrans", "pg_multixact/members", "pg_multixact/offsets"}) {
    std::error_code error;
    std::filesystem::create_directories(directory_ / name, error);
    if (error) return make_errno_error(error.value(), "cannot create a directory in " + directory_.string());
  }
  RETURN_IF_ERROR(write_file("PG_VERSION", "17\n"));
  RETURN_IF_ERROR(write_file("postgresql.auto.conf", ""));
  proto::ComputeSpec spec;
  spec.add_shards();
  // This server only reads its configuration, and a controller may run on any kernel.
  spec.set_is_unconfined(get_landlock_version() < kMinimumLandlockVersion);
  RETURN_IF_ERROR(write_file("baton.spec", encode_stored_message(spec)));
  RETURN_IF_ERROR(
      run_postgres({{"shared_buffers", "1MB"}}, {"--boot", "-F", "-X", std::to_string(16 * kMiB)}).status());
  has_data_directory_ = true;
  return remove_tree(directory_ / "pg_wal");
}

Status ParameterValidator::write_file(const std::string& name, std::string_view content) {
  RETURN_IF_ERROR(write_file_atomically(directory_ / name, content, Durability::kUnsynced));
  return runtime_->transfer_ownership(directory_);
}

StatusOr<std::string> ParameterValidator::run_postgres(const catalog::Parameters& parameters,
                                                       std::vector<std::string> arguments) {
  RETURN_IF_ERROR(write_file("postgresql.conf", catalog::render_configuration(parameters)));
  arguments.insert(arguments.end(), {"-D", PostgresRuntime::kDataDirectory});
  return run_process(runtime_->make_options("postgres", std::move(arguments), directory_));
}

}  // namespace baton::controller
