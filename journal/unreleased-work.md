# The unreleased commit d5b524a

## Problem

After 57b6eab, one large change mixed bug fixes with features and speed work, and failed CI on an intermittent test. Independent testers (models)
then showed 176 failing scripts on 57b6eab, and all further work went to correctness.

## Decision

The change is in the history as the single commit d5b524a, merged without its content; its own commits were not kept. Its bug fixes were taken over one
by one, and their files in [`bugs/`](bugs/) name it.

| Not taken over | Reason |
| --- | --- |
| A copy in a second bucket, PostGIS, pgvector, pg_cron, etcd 3.5, further `--json` flags | Features |
| Polling backends, CPU binding, forwarded appends, deferred acknowledgements, asynchronous apply, prefetching and cache changes | Speed work |
| A window in bytes ahead of the page servers | A bug fix that depends on that speed work's faster feedback. The bug is open |
| `tenant recover` for damaged WAL while the keepers run | It left the old log unsealed, so two writers could coexist. The bug is open |
| More memtables while a compute starts | Its test also passes on 57b6eab |
| Changed rules of the history checker | They both tightened and relaxed it |

Two fixes that were taken over caused new bugs, which independent testers (models) found: see [the drain's](bugs/lock-queue-outlasts-drain.md) and
[the planned swap's](bugs/planned-swap-hides-failure.md) failed attempts.
