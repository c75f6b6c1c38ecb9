# A timeout turned a planned swap into a crash

**Symptom.** After a partition of 4 s between agents, `tenant swap` exited with 0, and an unlogged table was empty.

**Cause.** The successor elected after one failed request for the clean stop. Three more paths had that result: a successor whose view lacked a ready writer asked for no stop,
an election could succeed after the stopped primary had resumed, and a primary could be fenced as silent during its stop.

**Fix.** A successor deposes a live primary only after its confirmed stop, or if a page server finds no unlogged relation. If the writer seems to have ended, the election names no term to replace, so the keepers refuse it for a live one.
A primary with unlogged relations never resumes from a stop that it has confirmed: it restarts in a term that the late election cannot replace. `tenant swap` finally asks the new agent whether the tables were emptied.

**Rejected.** Keepers could refuse a vote if the log has grown beyond the stop. Background processes also write WAL then, and a partly refused election leaves keepers in a higher term, which itself causes a swap.

**Cost.** Beside an unreachable agent, `tenant swap` takes 7 s per candidate, and needs `--force` if none reaches that agent.

**The first unlogged table** could still be created between the page server's answer and the election. The successor now asks the writer, through the keepers, to waive its clean stop. The proposer agrees
unless it has committed a creation after the checked position, and from then on ends the term instead of sending one. Without its answer, the swap asks again and finally fails.
A first design let each keeper order the creation and the vote, with a reservation of 3 s from the pre-vote. It failed when a keeper restarted or a vote was late, and no variant with an expiry is safe: one late vote ends the writer's term.
The waiver has one owner and no clock. Its cost: if the successor fails after a waiver, that term's first unlogged table causes a swap.
That check exposed a wider window: the page server was asked at the position of the keepers' last notification, so one that lagged could miss a table of any age. The position is now read from a quorum.
Requiring a confirmed stop from every tenant was rejected: no primary could then leave a machine whose agent hangs.

**Test.** `tests/integration/swaps/test_unlogged_tables.py`.
