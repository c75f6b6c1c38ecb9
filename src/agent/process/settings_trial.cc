#include "agent/process/settings_trial.h"

#include <sys/mman.h>

#include "agent/process/compute.h"
#include "common/crypto.h"

namespace baton::agent {
namespace {

constexpr Duration kSuccessLifetime = 1min;
constexpr Duration kTrialTimeout = 10s;
/// Below every primary and replica.
constexpr double kStartPriority = -2;
constexpr size_t kMaxLogBytes = 64 * kKiB;

/// Returns an empty string if the log has no FATAL message.
std::string read_fatal_message(const FileDescriptor& log) {
  constexpr std::string_view kSeverity = "FATAL:  ";
  std::string text(kMaxLogBytes, '\0');
  text.resize(std::max<ssize_t>(0, pread(log.get(), text.data(), text.size(), 0)));
  const size_t offset = text.find(kSeverity);
  if (offset == std::string::npos) return "";
  text.erase(0, offset + kSeverity.size());
  return text.substr(0, text.find('\n'));
}

}  // namespace

Task<StatusOr<proto::Empty>> SettingsTrial::check_settings(proto::CheckSettingsRequest request) {
  const catalog::Parameters settings(request.settings().begin(), request.settings().end());
  std::erase_if(success_times_,
                [](const auto& entry) { return Clock::now() > entry.second + kSuccessLifetime; });
  if (success_times_.contains(settings)) co_return proto::Empty();
  const auto tenant = std::make_shared<proto::TenantRecord>();
  tenant->set_name("trial");
  tenant->set_timeline(generate_random_id());
  *tenant->mutable_settings() = request.settings();
  tenant->add_shards();
  CO_RETURN_IF_ERROR(co_await run_postmaster(tenant));
  success_times_[settings] = Clock::now();
  co_return proto::Empty();
}

Task<Status> SettingsTrial::run_postmaster(catalog::TenantPtr tenant) {
  CO_RETURN_IF_ERROR(context_.disk_status);
  const StartQueue::Permit permit = co_await context_.start_queue.acquire(kStartPriority);
  // Like a replacement, the trial may exceed max_computes.
  CO_ASSIGN_OR_RETURN(auto reservation, context_.resources.reserve(find_shared_buffers_bytes(*tenant), 0));
  const FileDescriptor log(memfd_create("trial log", MFD_CLOEXEC));
  const auto compute = std::make_shared<Compute>(context_, std::move(tenant), std::move(reservation), false);
  compute->set_log_descriptor(log.get());
  compute->prestart();
  const Status status = co_await compute->wait_for_start_gate(Clock::now() + kTrialTimeout);
  const std::string message = absl::IsInvalidArgument(status) ? read_fatal_message(log) : "";
  co_return message.empty() ? status : absl::InvalidArgumentError(message);
}

}  // namespace baton::agent
