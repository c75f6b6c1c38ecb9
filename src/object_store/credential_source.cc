#include "object_store/credential_source.h"

#include <sys/mman.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "common/process.h"

namespace baton::object_store {
namespace {

constexpr Duration kMinRunInterval = 1s;
constexpr const char* kCommandTimeout = "20s";

/// Returns the command's standard output. Either stream can contain keys, and errors reach tenants, so an
/// error quotes neither.
StatusOr<std::string> read_command_output(const std::string& command) {
  const FileDescriptor output(memfd_create("credentials", MFD_CLOEXEC));
  if (!output.is_open()) return make_errno_error(errno, "cannot create a memory file");
  ASSIGN_OR_RETURN(const Process process,
                   spawn_process({.arguments = {"/usr/bin/timeout", kCommandTimeout, "sh", "-c", command},
                                  .output_descriptor = output.get()}));
  if (const int exit_status = wait_for_exit(process); exit_status != 0)
    return make_error(StatusCode::kInternal, "it exited with status {}", exit_status);
  std::string text(lseek(output.get(), 0, SEEK_END), '\0');
  RETURN_IF_ERROR(read_at(output.get(), text, 0));
  return text;
}

}  // namespace

StatusOr<AccessKeys> CredentialSource::get_keys(absl::Time now) {
  const std::lock_guard lock(mutex_);
  if (!command_.empty() && now >= renewal_time_ && Clock::now() >= next_run_time_) {
    command_status_ = run_command(now);
    next_run_time_ = Clock::now() + kMinRunInterval;
  }
  if (command_status_.ok() || now < expiration_time_) return keys_;
  return make_error(StatusCode::kUnavailable, "object_store.credentials_command failed: {}", command_status_);
}

bool CredentialSource::request_renewal() {
  const std::lock_guard lock(mutex_);
  renewal_time_ = absl::InfinitePast();
  return !command_.empty();
}

Status CredentialSource::run_command(absl::Time now) {
  ASSIGN_OR_RETURN(const std::string output, read_command_output(command_));
  const auto document = nlohmann::json::parse(output, nullptr, /*allow_exceptions=*/false);
  const auto get_text = [&](const char* name) {
    return document.contains(name) && document[name].is_string() ? document[name].get<std::string>() : "";
  };
  AccessKeys keys = {get_text("AccessKeyId"), get_text("SecretAccessKey"), get_text("SessionToken")};
  if (keys.access_key.empty() || keys.secret_key.empty())
    return absl::InvalidArgumentError(
        "its output is not one JSON object with AccessKeyId and SecretAccessKey");
  absl::Time expiration_time = absl::InfiniteFuture();
  const std::string expiration = get_text("Expiration");
  if (!expiration.empty() && !absl::ParseTime(absl::RFC3339_full, expiration, &expiration_time, nullptr))
    return make_error(StatusCode::kInvalidArgument, "Expiration={:?} is not an RFC 3339 time", expiration);
  keys_ = std::move(keys);
  expiration_time_ = expiration_time;
  renewal_time_ = now + (expiration_time - now) / 2;
  return OkStatus();
}

}  // namespace baton::object_store
