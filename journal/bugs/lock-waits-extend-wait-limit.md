# Open: lock waits around an outage delayed its error

**Found by** the history checker's scenario `keepers`, once, on an overloaded machine. That history was not kept.

**Symptom.** A write that waited for locks before and after the loss of a quorum got its error after 13.4 s. The checker allows 12 s.

**Cause.** The wait limit does not apply to a statement that runs or waits for a lock, so the proxy exempts 2 s or more on a healthy link. The checker adds one
`lock_timeout` of 1 s to the limit, but that timeout applies to each lock, and a write can wait for several.

**Failed attempt.** Exempting such time only from 5 s on was undone. An independent tester (a model) showed that a statement that had run for 4.3 s then got `08007` in an
outage of 7 s, which the manual rules out. The proxy cannot tell a lock wait from a running statement.

**Test.** None: the guarantee permits this delay, and only the checker's allowance does not. That allowance is unchanged.
