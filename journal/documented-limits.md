# Documented limits and checker allowances

A model's review listed the limits that the documents admit, and the tests that were loosened after a failure. Those that were
bugs have files in [bugs/](bugs/). These were judged from the code and the documents, without a new reproduction, and are unchanged.

| Limit | Verdict |
| --- | --- |
| The wait limit does not apply to running statements, lock waits or a frozen replica | P4 bounds the return of writes after a crash, not a statement's duration. PostgreSQL's timeouts bound statements and lock waits |
| Without a page server, a read waits 20 s for `58030` | P4 requires a page server. The read fails instead of guessing |
| The start-up archive grows with databases and prepared transactions, and a snapshot above 1 GiB stops its shard | `baton.max_prepared_state` keeps two-phase state below that. The number of databases has no such bound, and no run has had enough to delay a start |
| 300 simultaneous suspensions on 8 cores starved the keepers for 2 s | Keepers and 300 computes shared that machine. Terms restarted, and nothing was lost. A keeper without CPU time is unreachable |

## The history checker

| Allowance | Source |
| --- | --- |
| `40001` for a read outside a transaction block, during a fault or after a swap | [Clients](../docs/clients.md#swaps-and-crashes): in the middle of a result. None occurred in 1.25 million requests under 183 faults |
| `P4.hang` allows 12 s, or 32 s if pages may be lacking, and omits the time of a stalled proxy or replica | [Guarantees](../docs/guarantees.md#p4-recovery). The rule is stricter than they are, because it also applies to running statements |
| `57P01`, `57P03`, `08007` and lost connections pass `errors.undocumented` | They are documented. `session.disconnected` and `P4.refused_connection` decide when they may occur, but only for sessions with portable state and for new connections |
| `55P03`, `57014` and `42704` | The workload causes them: `lock_timeout`, cancel requests, and a repeated `COMMIT PREPARED` |
| `40001` and `40P01` on a replica | PostgreSQL's recovery conflicts |
| `57P01` on a full agent disk | Guarantees, P4's limits |

Three allowances have no source in the documents and remain: a refusal may come 10 ms before the wait limit, because client and proxy
read different clocks; `58030` passes on a stalled replica; and in a fleet, any two keepers that are down excuse every tenant,
because the recorder does not follow placements.

## Tests that were changed under load

| Commit | Verdict |
| --- | --- |
| a309de6 cut the page server's space test from 140 to 100 MB | It still exceeds each limit that the test checks |
| 88baa58 gave the long simulation 50 more seeds | More seeds are stricter; the threshold only checks coverage |
| 14009a5 set hint bits before the early release tests | It omitted a case in which a read waits for a neighboring commit. Every read now does |
