#pragma once

// Lets pg_cron start the runs that fell due while the tenant had no primary (scripts/pg-cron.patch).
//
// Invariant: a quorum has a minute before its runs start, so no later term starts them again. The minute is
// stored only while a job is active, so a new job has no runs from before it was scheduled.

namespace baton::compute {

/// Call it from _PG_init.
void init_cron_progress();

}  // namespace baton::compute
