# A primary's clock made a restore drop later commits

**Found by** an independent tester (a model) of the core.

**Symptom.** A primary committed once on a machine whose clock was a day ahead. For the next day, every `tenant restore|branch --at TIME`
succeeded with the state before that commit: 0 of 101 rows. With a clock that was behind, the result had commits from after `TIME`.

**Cause.** A restore point ends before the first transaction record with a later time, and PostgreSQL took that time from the local clock.

**Fix.** Each agent reads the clocks of all nodes (`src/node/clock_monitor.cc`) and gives its primaries their median as an offset from the
monotonic clock, so a step of the wall clock dates no commit. A commit, abort or prepare record has the local time only if that is within 5 s
of the median, and otherwise the median's lower bound (patch 37). No start waits. `now()` stays local, and the tolerance
keeps `clock_timestamp()` ordered with commits on a machine whose clock is only imprecise.

**Rejected.** A refusal at the restore. The WAL does not tell whether one record is late or its successors are early, and no time in the
following day would have been restorable.

**Failed attempt.** At first the median was that of the nodes that answered. An independent tester (a model) showed that one wrong machine then dated a correct
primary's commits while another was frozen, or ran 0.2.0. A node without a reading now agrees with every time. `test_minority_of_the_nodes_dates_no_commit_while_others_are_down` failed before.

**Remainder.** Existing WAL keeps its times, and nodes of 0.2.0 report no time. Without a majority against it, a wrong local clock counts.

**Regression.** This fix [backdated commits after a step of all clocks](step-of-all-clocks-backdates-commits.md).

**Cost.** Each agent and page server keeps a connection to every node, and sends at most 20 probes per second. A change of the median by
more than 100 ms reloads each primary's configuration.

**Test.** `test_primarys_clock_changes_no_restore_point` in `tests/integration/tenants/test_clock_offsets.py` failed without the fix.
