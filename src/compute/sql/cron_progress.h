#pragma once

// Lets pg_cron start the runs that fell due while the tenant had no primary (scripts/pg-cron.patch).
//
// Invariant: a minute is stored together with its pending runs. A run leaves that list after it has a row in
// cron.job_run_details and before it starts, so no later term skips or repeats it. The minute is stored only
// while a job is active, so a new job has no runs from before it was scheduled.

namespace baton::compute {

/// Call it from _PG_init.
void init_cron_progress();

}  // namespace baton::compute
