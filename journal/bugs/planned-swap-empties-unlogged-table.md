# A timeout turned a planned swap into a crash

**Symptom.** After a partition of 4 s between agents, `tenant swap` exited with 0, and an unlogged table was empty.

**Cause.** The successor elected after one failed request for the clean stop. Three more paths had that result: a successor whose view lacked a ready writer asked for no stop,
an election could succeed after the stopped primary had resumed, and a primary could be fenced as silent during its stop.

**Fix.** A successor deposes a live primary only after its confirmed stop, or if a page server finds no unlogged relation. If the writer seems to have ended, the election names no term to replace, so the keepers refuse it for a live one.
A primary with unlogged relations never resumes from a stop that it has confirmed: it restarts in a term that the late election cannot replace. `tenant swap` finally asks the new agent whether the tables were emptied.

**Rejected.** Keepers could refuse a vote if the log has grown beyond the stop. Background processes also write WAL then, and a partly refused election leaves keepers in a higher term, which itself causes a swap.

**Cost.** Beside an unreachable agent, `tenant swap` takes 7 s per candidate, and needs `--force` if none reaches that agent.

**What remains.** The first unlogged table can be created between the page server's answer and the election. `tenant swap` then reports the loss.

**Test.** `tests/integration/swaps/test_unlogged_tables.py`.
