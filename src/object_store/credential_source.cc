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
  if (pending_renewal_.valid() && pending_renewal_.wait_for(0s) == std::future_status::ready)
    finish_renewal();
  if (!command_.empty() && !pending_renewal_.valid() && (are_keys_refused_ || now >= renewal_time_) &&
      Clock::now() >= next_run_time_) {
    start_time_ = Clock::now();
    pending_renewal_ = std::async(std::launch::async, run_command, command_, now);
  }
  if (pending_renewal_.valid() && (are_keys_refused_ || now >= expiration_time_)) finish_renewal();
  if (command_status_.ok() || now < expiration_time_) return keys_;
  return make_error(StatusCode::kUnavailable, "object_store.credentials_command failed: {}", command_status_);
}

bool CredentialSource::request_renewal() {
  const std::lock_guard lock(mutex_);
  are_keys_refused_ = true;
  return !command_.empty();
}

void CredentialSource::finish_renewal() {
  StatusOr<Renewal> renewal = pending_renewal_.get();
  command_status_ = renewal.status();
  // A result that nobody collected in time may have expired already.
  next_run_time_ = (renewal.ok() ? start_time_ : Clock::now()) + kMinRunInterval;
  are_keys_refused_ = false;
  if (!renewal.ok()) return;
  keys_ = std::move(renewal->keys);
  renewal_time_ = renewal->renewal_time;
  expiration_time_ = renewal->expiration_time;
}

StatusOr<CredentialSource::Renewal> CredentialSource::run_command(const std::string& command,
                                                                  absl::Time now) {
  ASSIGN_OR_RETURN(const std::string output, read_command_output(command));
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
  return Renewal{std::move(keys), now + (expiration_time - now) / 2, expiration_time};
}

}  // namespace baton::object_store
