#pragma once

#include <map>
#include <vector>

#include "agent/process/process_reaper.h"
#include "common/postgres_runtime.h"
#include "environment/requirements.h"

namespace baton::agent {

/// Compares requirements with what a new process of a compute would find on this machine. It runs the program
/// baton_probe only for resources whose files have changed since their last probe.
class MachineEnvironment {
 public:
  MachineEnvironment(const PostgresRuntime& runtime, ProcessReaper& reaper)
      : runtime_(runtime), reaper_(reaper) {}

  Task<StatusOr<proto::RequirementErrors>> list_errors(proto::Requirements requirements);
  /// FailedPrecondition names the requirements that are not met. Any other error means that the probe failed.
  Task<Status> check_requirements(proto::Requirements requirements);

 private:
  struct ProbeResult {
    std::string source_stamp;
    TimePoint expiry;
    environment::Fingerprint fingerprint;
  };

  Task<StatusOr<proto::Requirements>> run_probe(proto::Requirements request);

  const PostgresRuntime& runtime_;
  ProcessReaper& reaper_;
  std::map<environment::Resource, ProbeResult> cached_results_;
};

}  // namespace baton::agent
