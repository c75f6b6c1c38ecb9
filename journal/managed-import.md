# Import from a source without a superuser

**Problem.** Aurora, RDS and Neon give a customer ownership, `CREATEROLE`, `CREATEDB` and replication rights. An online import needed a superuser for
its publication, for closing the source and for one catalog. Only stock PostgreSQL 15 and 17 with such a role were tested, and no real service.
The rejected options were reasoned about, not built.

| Question | Option | Verdict |
| --- | --- | --- |
| Closing the source | Revoke `CONNECT` from all other roles | Applications often use the owner's role, and `BEGIN READ WRITE` overrides a read-only default |
| | `CONNECTION LIMIT 0`, with four sessions that are opened before | Chosen. After SIGKILL, the user must reopen the source from another database |
| The name `postgres` | Rewrite the dump | Role names are text in privileges, policies and user mappings |
| | Give the tenant's roles the source's names during the restore, and in an uncommitted transaction during each comparison | Chosen. References follow by OID |
| Extension tables that the provider owns | Refuse them | Every PostGIS database has one |
| | Copy them while writes are stopped | Chosen |
| Checksums at one position | Scan all tables while writes are stopped | The pause grows with the size. Chosen up to 32 MB, where it waits for no open transaction |
| | Lock all tables until both snapshots exist | It deadlocks with writers that lock in another order |
| | Stop the subscription exactly at the position of a temporary slot's snapshot | Chosen. It needs a commit callback in the compute, because PostgreSQL has no such stop |
| A role for `--reverse` | The tenant's superuser | The source would store its password |
| | One with only `REPLICATION` | Chosen |

Without `pg_read_all_stats`, another role's session has no `backend_type`, so the earlier query for the source's clients would have missed exactly
the writers. `pg_dump` silently omits the options of a user mapping that its role cannot see, so the import names each.

## Measurements

pgbench's tables under 200 transactions a second, on three cores of a machine with a load average of 150, so the times are rough. One run, except where three are listed.

| Source | `import --check` | `import --follow` | `cutover --check` | `cutover` | Its write pause |
| --- | --- | --- | --- | --- | --- |
| 23 MB | 1.2 s | 2.5 s | 0.6, 2.0 and 1.1 s | 1.5 s | 0.9 s |
| 756 MB | 1.4 s | 48 s | 12.5, 11.7 and 12.8 s | 11.3 s | 0.6 s |

## Not done

- An import is no stored operation. Its copy ends with its command, and a list of imports needs a script. Nothing was tried: the dump's directory,
  `PGPASSWORD` and the interruption state belong to the process, and would first have to move to a node.
- `--back` scans all tables while writes are stopped, because a stock subscriber cannot stop at a position. It compares no catalogs.
- One table is scanned by one session, with whatever parallel workers PostgreSQL gives it.
