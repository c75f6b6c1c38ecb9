# Replica feedback across swaps

A replica's xmin reaches the primary through the keepers' acknowledgements. A new primary ran statements before the first one
arrived, pruned rows that a replica's snapshot needed, and the replica ended that connection. Restarted keepers had the same
effect, since they reported no replica until its next message.

| Option | Verdict |
| --- | --- |
| Admit no backend until the feedback has arrived | Delays every swap, and misses keeper restarts |
| Store the xmin in the WAL or the journal | Ten writes a second for each replica |
| Always apply the lowest xmin of the last seconds | Delays the pruning of hot rows at all times |
| Start with the oldest possible xmin; trust a missing report, or a newer one after a loss of the quorum, only after 2 s | Chosen. Tenants without replicas are unaffected |

A replica with paused replay reported its position forever, which kept page history and row versions. Page servers could ignore
such a position, but the replica would then stay up and fail its reads. It therefore exits at `baton.max_replay_lag`, and its
agent starts a new one.
