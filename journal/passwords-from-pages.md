# Passwords are read from the pages of `pg_authid`

## Problem

Only a compute could read `pg_authid`, so everything else worked from copies. A suspension stored up to 1,024 verifiers in the
keepers' log state, and a restore asked the live primary under a lock. Several files in `bugs/` fix cases that these copies missed, and
three stayed open: a [change after the restore's read](bugs/restore-reverts-concurrent-password-change.md), a
[role outside the list](bugs/wrong-password-resumes-tenant.md), and a [stale record in a proxy](bugs/proxy-without-etcd-refuses-rotated-password.md).
The rules of provisioning also existed twice: as SQL in the agent, and as a prediction in the proxy.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Who reads the table? | A temporary compute on a branch | Not built. It needs a log, an agent and a cleanup, and starting a compute is what a wrong password must not cause |
| | A heap reader in the page server | **Chosen.** About 400 lines. It scans the heap and uses no index |
| Which pages, for a replaced timeline? | Those of its attached shards | They end at the known commit position, and an acknowledged change can be in the tail after it |
| | A view in memory, built as a branch is | **Chosen.** It replays the WAL that was not uploaded, and keeps only the versions of shared catalogs and transaction statuses |
| When is the log sealed? | Before the catalog write | Not built. Sealing is irreversible, so a failed restore would leave a tenant without a log, unless another stored step forced it to continue |
| | After it, with a pending flag that holds the first primary back | **Chosen.** The step that ends the replaced timeline was already repeated after a crash |
| If no page server answers a proxy? | Refuse or wait | Valid logins would depend on a connection that a start does not need |
| | Resume after 3 s | The first choice. The compute still checked the password, but a wrong one [started it](bugs/silent-page-servers-let-wrong-password-resume.md) |
| | After 3 s, ask the candidate agents to relay the read; wait if none succeeds | **Chosen.** A start needs the same two connections |

One pure function, `plan_provisioning`, now says which passwords the next primary sets. The agent applies its result, the proxy checks
against it, and the controller passes it on. That also fixed a case that nobody had reported: the restore of an undeleted tenant that
had never run took the passwords of the point.

## Wrong guesses

- The first design waited for a sealed log without exception. But a restore without a keeper quorum is a supported way out of a lost
  log, and so is a restore to before the loss of a bucket's objects. The pending record therefore has the last verifiers that a page
  server had, which count only if the end is lost.
- The generated test first failed because a single-user server gives new roles oids below 16384, which the reader takes for the
  template's. It then found no defect in the reader, and each of five planted ones with every seed.

## Cost

These are from alternating runs on four cores of a busy machine. The new program also has the other changes of 0.2.0.

| Command | 4c35059 | Now | Now, with 30,000 roles |
| --- | --- | --- | --- |
| `psql` that resumes a tenant | 264 to 357 ms (6 runs) | 289 to 367 ms (9) | 339 to 383 ms (3) |
| `tenant restore` | 674 to 734 ms (6) | 610 to 851 ms (9) | 1,218 to 1,395 ms (3) |

A restore replays the WAL that was not uploaded a second time. That was not measured under load.

A restored tenant now needs a controller after the catalog write too. A suspended tenant's log state no longer has verifiers, which
took up to 170 kB on every node. A refused login to a stopped tenant costs a scan, one read of etcd, which concurrent refusals share, and
one request to each keeper. Nothing was added to the commit path.
