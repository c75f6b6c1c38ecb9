#pragma once

#include "agent/process/compute.h"

namespace baton::agent {

/// Returns whether pg_cron has an active job, which a suspension would keep from running.
Task<StatusOr<bool>> has_scheduled_jobs(std::shared_ptr<Compute> compute, SqlConnection* connection);

}  // namespace baton::agent
