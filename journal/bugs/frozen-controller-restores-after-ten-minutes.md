# A frozen controller restored a tenant 11 minutes later

**Found by** an independent tester (a model), in the area of management.

**Symptom.** The only controller froze during a restore. When it continued, the restore discarded the commits of the meantime.

**Cause.** Only a takeover checked how long an operation had been interrupted.

**Fix.** An executor notices a gap of over 10 minutes between its controller's rounds, and fails the uncommitted operations from before it.
A request that waits unread in a frozen controller's socket, and that no client has repeated, is still accepted afterwards.

**Rejected.** Limiting the time between two steps would also end a slow recovery, which may take 30 minutes.

**Cost.** None.

**Test.** The simulation freezes all controllers for 11 minutes, and finds the planted bug of this name.
