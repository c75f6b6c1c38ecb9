# Planned swaps and suspensions as clean restarts

Every planned swap and suspension was a crash for PostgreSQL. A tenant that was suspended between inserts got the ids 1, 34 and 67
and lost its statistics, and a drain emptied its unlogged tables.

## How the state reaches the next term

| Option | Outcome |
| --- | --- |
| A real shutdown of the postmaster | Rejected: it cannot be undone if the successor fails, and its checkpoint waits for the proposer, which stops first |
| Copy files from agent to agent | Rejected: a suspended tenant has no successor yet |
| The table `baton_agent.saved_state` | Rejected: reading it needs a session with cold catalogs before the first client, or races with that client |
| A WAL record that page servers put into the next start-up archive | Chosen. PostgreSQL reads its own files, and the log's order says whether the state is current |

A primary that resumes commits a revocation before it runs a transaction. Without it, a later crash would bring back outdated
unlogged rows instead of none. The next primary does the same before its first client.

Unlogged pages travel as page images and are downloaded at their first use. Logging gives them real LSNs, which GiST compares with
its counter for unlogged pages, so the next term starts that counter above both. The copy happens while clients wait; copying in
advance would need a record of the pages that change meanwhile. Automatic moves and suspensions therefore stop at 256 MB.

## Results

100 consecutive `tenant swap` commands under pgbench (16 clients, 300 transactions/s, prepared statements) caused no error, and
`pgbench_history` had exactly the 22,357 acknowledged rows. On a machine with a load average near 100, the clean stop took 15 to 53 ms
including the drain. Creating the data directory's subdirectories before the swap cut one step from 24 ms to 1 to 5 ms (single runs).

## Mistakes

- With restored statistics, the autovacuum launcher no longer starts a worker at once, so a series of short terms never reached the
  vacuum that prevents wraparound. The agent now expedites autovacuum in a term that begins with such a database.
- The test for a running autovacuum worker also matched the launcher, which shares its list of process slots. No tenant was suspended.
- Terminating the pooled backends before the gateway had handed their sessions over gave clients `08007`.
