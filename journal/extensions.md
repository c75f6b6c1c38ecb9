# Bundled extensions

**Problem.** A delivery network's schema needs PostGIS and scheduled partition maintenance. Built by hand, one PostGIS call pinned its
session, pg_cron could neither connect nor write its own table, and the controller took pgaudit's start-up message for an error.

All six extensions build from Debian's sources, and only pg_cron has a [patch](bugs/cron-run-skipped-during-swap.md). Their static variables were read before they were listed as stateless.
The only session state is pgaudit's statement counter. It now counts per backend, because pinning every audited session would end the pooling.

## The option

| Option | Verdict |
| --- | --- |
| A list of extensions in the tenant's record | A second source of settings, which the validation, the fallback and the requirements would each have to expand |
| Expand `--extension` into ordinary settings once | Chosen |
| Also run `CREATE EXTENSION` | Migrations and dumps create their extensions themselves, in a schema of their choice |

## pg_cron

| Question | Option | Verdict |
| --- | --- | --- |
| Jobs cannot connect | Let libpq connect on loopback without the proxy's token | It needs passwords or `trust`, and a job stores a port that changes at each swap |
| | `cron.use_background_workers` | Chosen, as a default |
| Suspension | Store the next job's time, and let the controller resume the tenant | It needs a second parser of schedules, and jobs would depend on the controller |
| | Never suspend a tenant that preloads the library | Tenants without jobs would run forever |
| | Do not suspend while `cron.job` has an active row | Chosen. A tenant with one daily job keeps its compute; waking it was never built |
| A branch's jobs | Set `active = false` when the branch is provisioned | The launcher can start first, and the jobs that were inactive are forgotten |
| | `cron.launch_active_jobs=off` in the branch's settings | Chosen |

The guess that marking the extension as trusted would suffice was wrong twice. Its script grants the schema to nobody, and
`cron.schedule` writes `cron.job` as the extension's owner, which failed with `permission denied for table job`. Granting that table would
rest the separation of roles on one policy, so the compute gives the extension to the superuser and the schema's use to its creator.

## Further failures

- An imported pg_partman job failed with `permission denied for table part_config`, because `pg_restore` creates every extension as the
  superuser. The import now restores the owners of such an extension's objects.
- Two of four parallel builds of PostGIS failed, because two recursive calls of `make` write one temporary file. Only its C code is built in parallel.
