# Sessions that outlive their compute

**Problem.** Every swap ended every connection. Over 10 planned swaps, unmodified Redmine failed 49 of 491 requests. The proxy
now owns the session; `src/proxy/README.md` has the rules. This entry has the choices behind them.

| Question | Options | Choice |
| --- | --- | --- |
| Which input does a ReadyForQuery answer? | Count Sync and Query messages, as the old relay did; or let the backend report the bytes that it consumed | The backend reports. PostgreSQL ignores a Sync inside `COPY` and a Query after an extended error. The old count erred only toward `08007`, but a repetition would turn the same error into a write that is applied twice |
| How does a lost transaction fail? | Emulate the failed state in the proxy; or put the next backend into a real one | A real one, because the proxy would have to parse SQL and track prepared statements to tell `ROLLBACK` from `COMMIT`. Plain SQL is not enough: PostgreSQL answers `COMMIT` in a failed transaction with the tag `ROLLBACK` and no error, so a hook raises `40001` |
| How is a transaction's first statement repeated? | Remember the isolation level; or send the transaction's earlier bytes again | The bytes, with the replies compared and withheld. State changes stay pending meanwhile: a driver that prepares `BEGIN` would otherwise get "already exists" |
| A link breaks while its compute lives | Request a swap; resume the link from acknowledged offsets; or retire it and read the log | Retire it. A swap disturbs every other proxy, and resuming makes the gateway retain every reply. Open transactions and pinned sessions of that link are lost |
| Outside effects on a replica, which has no log | The proxy acknowledges a notice first; never repeat in databases with `dblink`; or mark the repetition | Mark it. The repetition fails with `08007` when it reaches an effect, at no cost to other requests |
| How long a reply does a commit record carry? | 4 kB; 32 kB; any length | 32 kB, the size up to which the proxy compares a partly delivered reply. Each byte is also WAL, so an unlimited reply would double the log of a large `RETURNING` |
| Two-phase commands whose reply is lost | A request record inside their WAL records; or `08007` | `08007`. The `PREPARE` record is also PostgreSQL's state file, and transaction managers resolve this case from `pg_prepared_xacts` |
| A request that crashes its compute | | At most two repetitions, then `40001` |

## Results

Single runs on one shared 32-core machine, at load averages of 60 to 160. The clients neither reconnect nor retry.

| Run | Result |
| --- | --- |
| 100 planned swaps: pgbench transactions on contended rows, psycopg, asyncpg, JDBC and node-postgres | No error; exact rows |
| 75 crashes and 25 freezes: the same clients in autocommit | No error, so no `08007`; exact rows |
| 100 planned swaps: unmodified PostGraphile 4 and graphile-worker 0.16 | 5,524 mutations and 2,427 jobs, each applied once, and no error. The slowest mutation took 0.22 s |

## Draining a lock queue

In the first run, draining the old primary took from 0.07 to 5.2 s. In a later run on a loaded machine, all four drains reached
their 5 s deadline and pgbench got `40001`. The drain paused only while the oldest open transaction was younger than a limit of 0.1
to 1 s. Transactions in a queue for a hot row are as old as the queue is long, so it never paused, although only a pause empties
that queue. The last pause then lasted a fixed 100 ms. No held reply or paused session blocked a transaction.

32 clients that each hold one row for 40 ms reproduce it every time: the drain took 5.3 s and 27 transactions failed.

| Option | Outcome |
| --- | --- |
| A higher age limit | Rejected: any limit fails for a longer queue, and a long transaction would stall the others for all of it |
| Pause for as long as transactions keep finishing | Rejected: fifty staggered long transactions would look like a queue |
| Count a transaction's time from its latest lock wait | Chosen. The holder of the lock decides whether a queue can empty. The releasing backend clears the waiter's state, so a waiter that lacks a CPU counts as running |

After the deadline, the last pause now lasts until no short transaction runs, for at most 2.5 s. The first version of the test
passed on the old code, because pgbench does not count a failure that it handles after its duration has ended.

## Wrong guesses

- **Reopening idle sessions only at their next request** avoids a burst on the successor. But the successor then does not know
  them, so changing a password and calling `pg_terminate_backend` missed them. They are now reopened at 2,000 per second
  and thread.
- **An autocommit write shows nothing before its commit.** node-postgres 8.8 sends Flush between Execute and Sync, so it had
  the row of `RETURNING` when the compute died, and got `40001` in two of three runs of four crashes. Such a result is now held
  until its ReadyForQuery. The same Flush then gave `08007`, because a commit record carried only a reply that had not been
  flushed. It now also carries the flushed part and the state changes that were reported with it.
- **A crash shows the client nothing.** An exiting backend flushes its buffered rows together with its last error. The history
  checker saw one autocommit statement in a million get `40001`, probably for that reason. That chunk is now withheld whole.
- **The rest of a failed `COPY` needs no handling,** because backends ignore it. Without a compute it filled the input buffer, and
  psycopg hung in its write.
- **Each wait can have its own limit.** In a one-way partition the history checker saw requests wait 15 s. The waits for a quorum, for
  the outcome and for the next compute now share one limit.
- **A drain can end a session as soon as it is idle.** The error then crossed the next request of every busy client, including
  those that would have reconnected by themselves. A drain now takes sessions that have been idle for a second, and busy ones
  only after `drain_timeout`.

## Finding a live proxy

Adding `connect_timeout` to the default URL was rejected, because drivers that do not use libpq pass unknown parameters to the server.
`tcp_user_timeout` would also end healthy connections that a swap stalls. Rails 6.1 ignores `host=` in the query unless the URL has
no `//`, and ruby-pg 1.4 gives up at the first host that times out, hence its own format and initializer.

A proxy counts as cut off only if no node outside its zone answers. A missing quorum was rejected as the test: a short outage of two
keepers would make every proxy refuse the connections that it should hold.
