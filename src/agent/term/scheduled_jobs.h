#pragma once

#include "agent/process/compute.h"

// The jobs of pg_cron. These functions open no connection unless the tenant preloads that library.

namespace baton::agent {

/// Returns whether a job is active, which a suspension would keep from running.
Task<StatusOr<bool>> has_scheduled_jobs(std::shared_ptr<const Compute> compute);

/// Call it before the database `database_oid` gets the tenant's name, so that its jobs keep referring to it.
Task<Status> rename_job_database(std::shared_ptr<const Compute> compute, uint64_t database_oid);

}  // namespace baton::agent
