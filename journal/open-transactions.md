# Limiting open transactions

**Problem.** A backend needs 213 to 250 µs for a transfer with 16 open transactions, and 282 to 356 µs with 128. The scheduler wakes a further backend for each
blocked one, so every client soon has its own.

These runs of 7 s had 128 clients, and everything shared 4 cores of a busy machine.

| Option | The compute's CPU time per transfer, µs | Verdict |
| --- | --- | --- |
| No limit | 575, 595, 467; then 468, 630, 445, 623 | Kept |
| Wake no backend while one runs on each core | 451, 561, 421; then, for at most 100 ms, 462, 536, 598, 520 | 7% less in the mean, which is within the noise. The pool still had 128 backends |
| Wake at most one per core for 2 ms after that, for at most 100 ms | 470, 563, 466, 748 | No gain |
| At most 32 busy backends, without a timeout | | A deadlock: `pgbench` prepares synchronously, while its other connections own the open transactions |

Limiting wake-ups cannot shrink the set, because a backend that commits claims the next queued session by itself, and one sample in which few
backends run starts more. A limit must also make backends yield after a commit, and must send definitions to the second pool. That is untried.
