# Session state in pooled backends

## Problem

A few busy backends need about half the CPU time of one backend per connection, and a session can only outlive its compute
if its state is not in a process. Transaction poolers get the first benefit by forbidding session state or by guessing it
from SQL text, which misses `set_config()` in a function, a rollback, or `nextval()` in a column default. The goal was no
visible difference, no leak between sessions, and about a microsecond per switch.

## Where the state lives

| Option | Assessment |
| --- | --- |
| The gateway stores the entries and sends them with each request | Not built: the cost grows with the number of prepared statements |
| Backends cache states by digest, and ask the gateway after a miss | Not built: `currval()` changes the digest with every insert, and a miss stalls a busy backend for a round trip |
| **Shared memory, read by the backend that runs the session** | Chosen. The gateway stores 8 bytes. Statements and sequences are looked up when used, so a switch compares only the settings |

PostgreSQL's dynamic segments are files in a compute, so the heap is one anonymous mapping of the postmaster. It has the
same address everywhere, which also allows ordinary C++ containers in it.

A first design cached each setting's parsed value and check hook result per backend. PostgreSQL frees both when it replaces
them, and their sizes are unknown. Setting only the differing ones from text was simpler and fast enough.

## Cost

`pgbench -S` with 120 clients through the proxy on loopback, on a machine with a load average above 100. Each row is one
3 s `perf` profile of the pooled backends. The time is the share of the samples in attaching, statement lookup, collecting
and detaching, multiplied by the backends' CPU time per transaction, so it is an estimate.

| Sessions | Share | Per transaction |
| --- | --- | --- |
| Named statements, equal settings | 5% | 1.0 µs |
| Half of them differ in `application_name`, `TimeZone` and a placeholder | 6% | 1.5 µs |
| Unnamed statements | 3.5% | 1.0 µs |

Most samples are in the first accesses to the session's memory, which another core wrote last.

## Process ids

The plan was that `pg_backend_pid()` pins a session, and that the proxy invents the id in `BackendKeyData`. That was wrong:
PostgreSQL's isolation tester passes `PQbackendPID` to SQL without ever calling the function, listeners recognize their own
notifications by it, and administrators terminate idle sessions that they find in `pg_stat_activity`. Each session now has
an id above the kernel's range, which every view and function uses. That removed a pin, too.

## Sharing plans

Sharing by text and parameter types alone gives wrong results. Reading the plan cache found five ways, all of which also
affect PL/pgSQL, and each has a test:

1. A literal is converted under the `TimeZone` and `DateStyle` of the session that came first.
2. `'now'` and `'today'` become constants, also when a SQL function is inlined.
3. A function that is declared immutable but reads `current_setting('app.user_id')` is folded, which would leak that value.
4. PostgreSQL invalidates no plan when a new table hides another in the search path. It relies on later sessions having none.
5. Two sessions get the same temporary schema, with different tables.

The first fix of case 4 invalidated all plans after any DDL. The regression test `rowtypes_alter` failed, because it expects a
plan to survive `ALTER TABLE`. Now only a name that occurs twice in its catalog does. That test also needs the session to
stay on one backend, which the scheduler does not promise. It sets `debug_discard_caches = 0` to say that it depends on
caches, so that setting now pins the session.

Sharing the counters that choose between custom and generic plans would save five plans per session and statement. They are
per session instead: `pg_prepared_statements` shows them, and one session's parameters should not decide another's plan.

## What the tests found

| Found by | Defect |
| --- | --- |
| The differential test, at its first run | After a session with a start-up option, the next one got the built-in default (`GMT`, `SQL_ASCII`) instead of the configured one |
| The pin tests | The transaction that checked for an empty temporary schema marked it as used again, so the pin never ended |
| The pin tests | A rolled back temporary table left local buffers, so another session could not set `temp_buffers` |
| The regression test `stats` | A session can observe its empty temporary schema. It now gets one again when it asks |
| The regression test `prepare` | It reads `pg_prepared_statements` without `ORDER BY`, so the rows are now sorted by name |

Afterwards 40 seeds of 2,500 random requests each gave identical protocol messages.

## Statistics

A session's counters are spread over the backends that served it, and each publishes them up to 10 s later. Signalling all
backends from `pg_stat_force_next_flush()` would still miss those in long transactions. A backend instead publishes at each
detachment, up to 20,000 times and then 200 times a second. All backends share that budget; with one each, it lasted for a pool's first
millions of transactions. That is exact for tests and interactive use; under sustained load
PostgreSQL's own delay applies.

The `pg_stat_xact_` views read a backend's unreported counts, so beyond that budget they showed other sessions' work. Reporting at
every detachment would take a shared lock per table and transaction, and a snapshot at every attachment would walk all tables
of the last second. Each entry instead saves its counts when a new session first opens its table, and the views subtract them.

## Literals on another backend

The first design treated a missing plan as an invalidation, which PostgreSQL may cause at any time. That gave `'now'` a new value
on each backend, and `'01/02/2003'` a new meaning after `SET DateStyle`, whereas a dedicated backend keeps both until DDL.

| Option | Assessment |
| --- | --- |
| Pin the session | One trigger with `'now'` would limit a tenant to 300 sessions, and a swap would still change the value |
| Store the converted values | They become invalid when a composite type changes, and `'name'::regclass` must be resolved again |
| **Store the time and eight settings, and analyze under them** | Chosen. It takes about 60 bytes, only for statements with such a literal |

Unlike in PostgreSQL, DDL and `ANALYZE` do not renew that meaning. Its manual describes the value as lasting for the session.
The same reading found that `DISCARD PLANS` reached only the current backend, so another one could keep a folded setting.
