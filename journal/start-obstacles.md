# A tenant can always start

Version 0.1.0 had three ways in which a tenant took itself down. `huge_pages=on` passed validation and then failed every start.
A prepared `GRANT` or `ALTER ROLE` blocked provisioning, which abandoned every term. A lock on `pg_class` in the database
`postgres` stalled the probe, and the agent replaced a healthy primary. The last two have one cause: the agent's only channel
to a compute was an ordinary SQL session.

## The agent's channel

| Option | Outcome |
| --- | --- |
| Count a wait for a lock as healthy | Rejected: it fixes the probe only. Reloads and clean stops would still depend on a database that a superuser can lock or drop |
| A background worker with a socket | Rejected: it takes a slot of `max_worker_processes`, and does not show that the postmaster still forks |
| A connection that leaves `InitPostgres` before its first catalog access | Chosen for probes and clean stops. It needs no patch, and reuses the listener, TLS and libpq |

Provisioning cannot use that session, because updating a shared catalog's indexes reads `pg_index` of some database. It keeps an
SQL session, which patch 58 exempts from stored restrictions, and it tries four databases.

The split exposed a bug. The probe reconnected every 10 s and the list of hot pages was exported every 10 s on the same
connection, so the exporter, which compares with its process's previous export, could almost never mark a page as reused.

## Prepared transactions that block provisioning

| Option | Outcome |
| --- | --- |
| Refuse `PREPARE` after a change to a shared catalog | Rejected: stored tenants may already have one, and `GRANT` releases its lock early, so it is hard to detect |
| Update the password in place | Rejected: the prepared row version would bring the source's password back when it commits |
| Postpone a rotation; on a new timeline, roll the blockers back | Chosen |

Comparing `xmax` with `pg_prepared_xacts` would miss subtransactions, so a second session reads `pg_locks` while the first waits.
An `ACCESS EXCLUSIVE` lock on a catalog is refused at `PREPARE`, because it blocks the login that could release it.

## Settings

A trial replica would test more than a trial postmaster at its start gate, but it can wait minutes for a snapshot and raises
its own limits. The trial therefore covers shared memory and libraries, and a fallback covers the rest, including a machine
that changes later. The last working settings are in the catalog and not in the keepers' writer record, which every
notification carries.

A fallback to old settings would silently undo `default_transaction_isolation`, for example. The compute therefore reloads the
current settings before it is published, and only parameters that need a restart differ.
