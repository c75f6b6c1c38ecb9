# Open: slow disks of the keepers prevent an election

**Found by** an independent tester (a model) of the core.

**Symptom.** With one keeper stopped and another at 2.1 s per write, the primary still committed. After its crash, no election succeeded in 61 s.
With three keepers, two of them at 1.1 to 1.6 s per write, writes resumed after 17 to 42 s.

**Cause.** An election has 2 s, and `SwapPolicy` doubles the timeout only after a term was won. Keepers also exclude a live peer whose reply waits for two such writes.

**Fix.** None was tried. Both timeouts would have to grow with the measured latency, without slowing the recovery from other faults.

**Test.** `tests/known_issues/slow-keeper-disks-prevent-election`, an expected failure.
