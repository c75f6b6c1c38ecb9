# The proxy's relay and its term check

**Problem.** Every transaction crosses the proxy twice, and every reply needs a quorum of keepers to confirm the term.
The floor per round trip is two `recv` and two `send` calls; anything beyond that is overhead.

## Event loop

| Option | Verdict |
| --- | --- |
| Asio coroutines | Not built. `async_read_some` tries `recv` first, which fails with EAGAIN once per message, and `async_wait` costs an `epoll_ctl` instead. |
| A private epoll set nested in Asio | Not built. Two more system calls per batch, and batches are small at low load. |
| One term-check thread for all relay threads | Not built. Fewer pings, but two more thread wake-ups per reply, and a wake-up is the dearest step (below). |
| Own edge-triggered epoll threads, each with its own keeper streams | Chosen. Set-up stays in Asio coroutines. |

A short read or write is taken as proof that the socket is drained or full; OpenSSL gets the same rule through a custom
BIO. `strace -c` under load (which slows the proxy and so enlarges batches): 19,918 `sendto`, 19,783 `recvfrom` of which 14
failed, 726 `epoll_pwait2` and no `epoll_ctl`.

## Pings

A round goes to the fastest majority only, and to all voters after twice the expected delay plus 0.5 ms. Rounds are at
least 10 µs per active session apart, up to `max_ping_interval`, so a single connection never waits for a round.

## Measurements

`pgbench -S -M prepared`, 4 s per run, alternating, against one compute. HAProxy has 6 threads. The 32-core virtual machine
was shared with other jobs (load average 37 to 62), so throughput and p99 varied by a factor of two or more between
identical runs; only the CPU times are usable, and roughly.

| 128 connections, saturated, 3 runs | Transactions/s | Proxy CPU, µs per transaction | Keepers' CPU, µs |
| --- | --- | --- | --- |
| HAProxy | 57,000–110,000 | 27.5–35.9 | 0.5–0.9 |
| 5 relay threads (default here) | 67,000–78,000 | 29.9–39.6 | 5.9–6.4 |
| 8 relay threads | 57,000–80,000 | 36.5–42.5 | 8.3–9.7 |
| 8 threads, `max_ping_interval=0` | 58,000–118,000 | 32.7–39.9 | 7.3–9.8 |
| 8 threads, 100 µs scheduler slice | 54,000–77,000 | 33.7–38.4 | 8.6–9.7 |
| 8 threads, nice -10 | 40,000–107,000 | 33.1–43.1 | 7.5–9.8 |

- One connection, 2 runs: p50 241 and 252 µs against HAProxy's 240 and 228 µs. The pings overlap the execution.
- Client TLS added 6 to 24 µs of proxy CPU per transaction (3 pairs of runs); OpenSSL is 8% of the samples.
- Profile: 94% kernel, 4% Baton's code. `send` is 86%, and 37% of all samples are the wake-up of the receiver
  (`sock_def_readable`).

**Wrong guess:** that removing failed system calls would undercut HAProxy. The cost is loopback TCP and wake-ups, which
both pay, and the pings come on top: the proxy uses 9 to 25% more CPU than HAProxy. The target of 140,000 transactions/s
was not reached by either on this loaded machine. Scheduler priority and the ping interval showed no effect above the
noise, so neither default was changed; both need a quiet machine.

What could still reduce the cost: Unix sockets to a compute on the same machine, and a lease in place of pings.

## TLS records of 16 KB hung asynchronous clients

With OpenSSL's default record size, a large result over TLS sometimes never completed. libpq guarantees only 8 KB of free
buffer per read; the rest of a larger record stayed inside OpenSSL while the client waited on its socket. PostgreSQL never
shows this, because it sends from an 8 KB buffer. The proxy now caps records at 8 KB, at one more `send` per 16 KB.

## With multiplexed links

Measured with client TLS on loopback, on the shared 32-core machine at load averages of 55 to 200, so only CPU times are usable.

| Load | Proxy CPU time |
| --- | --- |
| `pgbench -S`, 64 or 128 clients, saturated, 10 runs | 26 to 44 µs per request; 25 without polling (one run) |
| The same with 128 clients at 10,000/s, 2 runs each | 69 and 81 µs; 52 and 54 without polling |
| One connection per transaction, libcrypto alone, single runs | 3.7 ms with P-384; 0.7 ms after offering only X25519 and P-256 |

At saturation, 46% of the samples are in `send`, which on loopback includes delivery and the client's wake-up. Polling and `epoll`
take 16%, OpenSSL 13%, the proxy's own code 7% and `recv` 6%. One send per reply is the floor; pings add 0.2 to 0.5 more.

- **Pausing the polling while other processes need the core** (`db8b5c7`) was rejected. In three alternating pairs it gave 28, 31 and
  26 µs against 29, 40 and 33 at saturation, and 102, 104 and 101 against 97, 104 and 118 with 64 clients at 10,000/s. That is
  within the noise.
- **Threads.** Clients connect before their load arrives, so choosing a thread at login is not enough. A tenant starts on one thread,
  and its sessions move between transactions when that thread is more than 70% busy, which [later became 90%](request-latency.md). The gateway only rebinds them to the other link.
- **Memory.** 10,000 idle TLS connections took 30 kB each in the proxy and 7 kB in the compute, without the kernel's sockets.
