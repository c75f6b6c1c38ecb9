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
| A request that crashes its compute | | At most two repetitions, then `40001` |

## Results

Single runs on one shared 32-core machine, at load averages of 60 to 160. The clients neither reconnect nor retry.

| Run | Result |
| --- | --- |
| 100 planned swaps: pgbench transactions on contended rows, psycopg, asyncpg, JDBC and node-postgres | No error; exact rows |
| 75 crashes and 25 freezes: the same clients in autocommit | No error, so no `08007`; exact rows |
| 100 planned swaps: unmodified PostGraphile 4 and graphile-worker 0.16 | 5,524 mutations and 2,427 jobs, each applied once, and no error. The slowest mutation took 0.22 s |

In the first run, draining the old primary took from 0.07 to 5.2 s. The likely cause is that transactions queued for the hot rows
outlasted the gateway's pause of 100 ms.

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
