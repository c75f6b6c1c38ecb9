# The cost of the term check

**Problem.** With pings skipped altogether, the parcel workload ran 28% faster (88,500 against 69,000 transactions/s,
one run each) and read p50 fell from 1.14 to 0.72 ms. The pings were meant to overlap the execution, but a loaded
keeper's round trip takes longer than a point read, and rounds are 200 µs apart.

| Option | Verdict |
| --- | --- |
| Rounds 500 µs apart | No change in throughput; read p50 1.27 ms |
| Pings over Unix sockets | No measurable change: the wake-ups are the cost |
| A counter in shared memory | Needs descriptor passing, and still the socket to notice the keeper's death |
| **An empty Unix socket as the answer** | Default. Needs no clock, but helps only for keepers on the proxy's machine |
| **A lease of 20 ms** | `read_lease`, off by default because it trusts clocks. Helps for any keeper |

`src/proxy/README.md` has the argument for both.

| Saturated, three rounds | Transactions/s, thousands | Read p50, ms | Proxy and keeper CPU, µs per transaction |
| --- | --- | --- | --- |
| Pings | 58.6, 70.7, 70.3 | 1.27, 0.90, 0.94 | 97, 85, 86 |
| Elided on Unix sockets | 64.6, 94.0, 98.4 | 0.87, 0.65, 0.56 | 79, 61, 62 |

In a fleet, at most one of a tenant's keepers shares a proxy's machine and it has no loopback address, so **the default
gains nothing there**: a read waits for a round trip between zones unless `read_lease` is on.

## Wrong turns

- **A first version of the argument was unsound.** "The last frame was a `Pong` and the socket is empty" also holds when
  a full socket made the keeper queue a `LogState` in memory, and the keeper then froze between two writes. Hence the two
  consecutive round trips of `PingElision`.
- **Delaying votes** is the usual way to honor a lease. Every change of membership or incarnation would need the same
  delay. Delaying the new writer's first client by 25 ms is one line, and a swap takes longer than that anyway.
- **Eliding at any load** would let a single read pass up to 20 ms after a quorum froze. That is linearizable, but
  surprising, and an idle proxy gains nothing. Only a busy thread elides.
