#include "agent/environment/machine_environment.h"

#include <sys/mman.h>
#include <unistd.h>

#include <csignal>

#include "environment/source_files.h"

namespace baton::agent {
namespace {

constexpr Duration kProbeTimeout = 30s;
/// Covers the changes that a stamp misses, such as that of a locale's alias.
constexpr Duration kResultLifetime = 10min;
constexpr size_t kMaxReportedErrorCount = 4;

struct ProbeExit {
  explicit ProbeExit(const Executor& executor) : changed(executor) {}

  AsyncCondition changed;
  std::optional<std::string> description;
};

}  // namespace

Task<StatusOr<proto::RequirementErrors>> MachineEnvironment::list_errors(proto::Requirements requirements) {
  const TimePoint now = Clock::now();
  std::map<environment::Resource, ProbeResult> results;
  proto::Requirements request;
  for (const proto::Requirement& entry : requirements.entries()) {
    const environment::Resource resource = environment::get_resource(entry);
    if (results.contains(resource)) continue;
    ProbeResult& result = results[resource];
    result = {environment::read_source_stamp(runtime_.get_directory(), resource), now + kResultLifetime};
    const auto cached = cached_results_.find(resource);
    if (cached != cached_results_.end() && cached->second.source_stamp == result.source_stamp &&
        now < cached->second.expiry) {
      result = cached->second;
    } else {
      *request.add_entries() = environment::make_requirement(resource);
    }
  }
  if (!request.entries().empty()) {
    CO_ASSIGN_OR_RETURN(const proto::Requirements reply, co_await run_probe(request));
    for (const proto::Requirement& entry : reply.entries())
      results[environment::get_resource(entry)].fingerprint = entry.fingerprint();
    std::erase_if(cached_results_, [&](const auto& entry) { return entry.second.expiry <= now; });
    for (const auto& [resource, result] : results) cached_results_[resource] = result;
  }
  proto::RequirementErrors errors;
  for (const proto::Requirement& entry : requirements.entries()) {
    const Status status =
        environment::check_requirement(entry, results[environment::get_resource(entry)].fingerprint);
    errors.add_errors(std::string(status.message()));
  }
  co_return errors;
}

Task<Status> MachineEnvironment::check_requirements(proto::Requirements requirements) {
  CO_ASSIGN_OR_RETURN(const auto result, co_await list_errors(std::move(requirements)));
  std::vector<std::string> errors(result.errors().begin(), result.errors().end());
  std::erase(errors, "");
  if (errors.empty()) co_return OkStatus();
  if (const size_t error_count = errors.size(); error_count > kMaxReportedErrorCount) {
    errors.resize(kMaxReportedErrorCount);
    errors.push_back(fmt::format("{} more requirements are not met", error_count - kMaxReportedErrorCount));
  }
  co_return make_error(StatusCode::kFailedPrecondition, "{}", fmt::join(errors, "; "));
}

Task<StatusOr<proto::Requirements>> MachineEnvironment::run_probe(proto::Requirements request) {
  const FileDescriptor input(memfd_create("probe request", MFD_CLOEXEC));
  const FileDescriptor output(memfd_create("probe reply", MFD_CLOEXEC));
  ProcessOptions options = runtime_.make_options("baton_probe", {runtime_.get_directory()}, "/");
  options.input_descriptor = input.get();
  options.output_descriptor = output.get();
  options.parent_death_signal = SIGKILL;
  const auto exit = std::make_shared<ProbeExit>(co_await asio::this_coro::executor);
  const auto handle_exit = [exit](const std::string& description, bool /*is_killed*/) {
    exit->description = description;
    exit->changed.notify_all();
  };
  const Status status = write_at(input.get(), request.SerializeAsString(), 0);
  const StatusOr<pid_t> pid = status.ok() ? reaper_.spawn(options, handle_exit) : status;
  if (!pid.ok()) co_return make_error(StatusCode::kUnavailable, "cannot run baton_probe: {}", pid.status());
  if (!co_await exit->changed.wait_until([&] { return exit->description.has_value(); },
                                         Clock::now() + kProbeTimeout)) {
    kill(*pid, SIGKILL);
    co_return absl::UnavailableError("baton_probe did not exit in time");
  }
  proto::Requirements reply;
  if (lseek(output.get(), 0, SEEK_SET) != 0 || !reply.ParseFromFileDescriptor(output.get()) ||
      !reply.is_initialized())
    co_return make_error(StatusCode::kUnavailable, "baton_probe {} without a complete reply",
                         exit->description.value_or(""));
  co_return reply;
}

}  // namespace baton::agent
