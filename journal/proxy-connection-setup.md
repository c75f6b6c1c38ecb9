# Authentication, waiting and errors at the proxy

## Who checks passwords

**Problem.** Roles live in the tenant, so SCRAM is passed through. But then any client could resume a suspended tenant.

| Option | Verdict |
| --- | --- |
| Count only authenticated sessions as activity | Not enough: each failed login resumes the tenant again. |
| Back off after failed logins | Locks out valid clients too. |
| Check the catalog's passwords | Misses `CREATE ROLE` and `ALTER ROLE`. |
| The agent saves the SCRAM verifiers with the `SUSPENDED` state on the keepers | Chosen. The proxy runs SCRAM itself, learns the client key from the proof, and logs in to the resumed compute with it. |

Passthrough first worked under client TLS because the compute's own connection was unencrypted: PostgreSQL then accepts the
SCRAM flag `y` that `channel_binding=prefer` sends. Encrypting that connection needed a patch; see `internal-encryption.md`.

## Waiting for a compute

The first version gave each attempt 2 s and checked every 10 ms whether the primary had been replaced. Both scale badly:
an overloaded postmaster still forks for abandoned attempts, so retries lengthen its queue, and 8,000 held clients would
need 800,000 timer events per second. An attempt now lasts until the wait limit or until the keepers report a later term.
A swap is requested only after 4 s in which no attempt got any response.

## Threads

One thread set up all connections. Their state (held clients, located primaries, limits) is shared and cheap, so only the TLS
handshakes moved to a pool, and only while several run. At 194 TLS connections a second on 8 cores, the pool spent 4.2 ms on each
and the main thread 0.6 ms. By those costs the limit rose from about 210 to 950 a second with the pool's four threads; the
machine's backends saturated first, so that is not measured.

## Errors

- A passed term check does not show that a commit will finish: the quorum can be lost afterwards. Each relay thread
  therefore probes every primary that has sessions ten times a second, and fails outstanding requests after an outage.
  A long read fails with them, because the proxy cannot tell it from a waiting commit.
- PostgreSQL's `57P01` can arrive between a commit and its acknowledgement, and its crash warning claims a rollback. The
  proxy changes the first to `08007` when a request is outstanding and withholds the second. The message text stays,
  because tools match on it.
- Counting one `ReadyForQuery` per `Sync` overcounts: PostgreSQL ignores a `Sync` during `COPY FROM`, where libpq sends
  one. It is subtracted only after a successful `COPY`, since an early failure does answer it; doubt yields `08007`.
- Sending `ReadyForQuery` after a fatal error would let more drivers report its SQLSTATE, but pools would then keep the dead
  connection. The proxy behaves as PostgreSQL does.
