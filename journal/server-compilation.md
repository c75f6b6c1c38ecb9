# Compiling the PostgreSQL server

**Problem.** The server's own code is a third of the busy samples of the main job, and its profile is flat: no function has
more than 6% of a backend's time.

| Option | Verdict |
| --- | --- |
| GCC with `-O2` | The starting point, and still the stock build for comparisons |
| Train during every build | Doubles a first build of 7 CPU minutes, and a profile that differs each time defeats ccache |
| **Clang with ThinLTO and a committed profile of 670 kB** | Chosen. Clang is already required, and ignores the profile of a changed function |
| Train on the parcel workload | Rejected: it would tune the product to its benchmark. `postgres/train` uses pgbench's scripts and the regression suite |

## Gain

Two builds alternated on one 32-core machine, three runs each, with 13 scheduling variants inside every run.

| | GCC | Clang with the profile |
| --- | --- | --- |
| Half the peak, one run each: read p50 over the variants, ms | 0.41 to 0.51 | 0.35 to 0.46 |
| The same: write p50 | 1.66 to 1.93 | 1.46 to 1.72 |
| The same: the machine's CPU seconds | 977 | 906 |
| Saturated, with yielding relays, thousands/s (steal) | 64 (15%), 94 (7%) | 109 (5%), 94 (11%) |

About 7% of the machine's CPU time and 10% of the latency, from one pair of runs. Steal hides any gain in saturated throughput.
The compiler, link-time optimization and the profile were not measured separately.

## What went wrong

- `make clean` failed with "target pattern contains no '%'". The shell had exported a URL as `U`, which Autoconf's `LIBOBJS`
  expands. The script now unsets it.
- 21 regression tests failed in training, because `pg_regress` looked for its library under the configured prefix.
