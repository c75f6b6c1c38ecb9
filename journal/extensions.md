# PostGIS, pgvector and pg_cron

All three build unmodified. Page verification found no difference for HNSW, IVFFlat or PostGIS's GiST indexes with 2 MB of buffers.
As unknown libraries they would have pinned each session that used them, and ended it at a swap, so they are listed as stateless.

## pg_cron

| Question | Option | Verdict |
| --- | --- | --- |
| Jobs cannot connect | Let libpq connect on loopback without the proxy's token | It needs passwords or `trust`, and a job stores a port that changes at each swap |
| | `cron.use_background_workers` | Chosen, as a default |
| Suspension | Store the next job's time, and let the controller resume the tenant | It needs a second parser of schedules, and jobs would depend on the controller |
| | Never suspend a tenant that preloads the library | Tenants without jobs would run forever |
| | Do not suspend while `cron.job` has an active row | Chosen. A tenant with one daily job keeps its compute |

The guess that marking the extension as trusted would suffice was wrong twice. Its script grants the schema to nobody, and
`cron.schedule` writes `cron.job` as the extension's owner, which failed with `permission denied for table job`. Granting that table would
rest the separation of roles on one policy, so the compute gives the extension to the superuser and the schema's use to its creator.

## Dumps

The output of `pg_dumpall` had the C functions of the schema `baton_agent`, and `CREATE EXTENSION baton` for an imported database.
A stock server has neither library. The schema now belongs to the extension, which every `pg_dump` omits where the template created it. No such mechanism
exists for roles, and renaming the role to `pg_...` would lock out the agents of 0.1.0 during an upgrade, so the bundled programs are patched.

Moving an imported tenant back out failed as well: `FOR ALL TABLES` published `baton.tokens`, which the subscriber lacks. Earlier tests had missed it,
because the template's table has an object id that PostgreSQL never publishes, and only an import recreates the database.

Importing a database with these extensions found two more defects. `postgis_topology` sets the database's `search_path`, which collided with the
copied setting. And pg_cron's jobs would have run beside the subscription if the names of the databases agreed, and otherwise never.
