# The end of a short network outage of the keepers replaces a healthy primary (open)

**Found by** an independent tester (a model) of the core.

**Symptom.** Two or all three keepers were cut off for 1 to 5 s. When the network returned, a candidate replaced the primary as after a crash, which emptied its unlogged tables.
Killed or frozen keepers, and outages of 10 s, caused no swap. No logged commit is affected.

**Cause** (from the code). `SilenceDetector` allows for a keeper's restart or pause, but not for its isolation. `SwapPolicy` starts an election at the first report of silence from a quorum,
which can precede the writer's TCP retransmission.

**No fix was built.** A candidate could postpone that election after a gap in the keepers' answers to its own pings. The delay must cover TCP's backoff, which is seconds, and would add to
every recovery that follows an outage or an overload. It needs the simulation and the fault runs that check the 10 s of P4.

**Test.** `tests/known_issues/keeper-network-outage-empties-unlogged-table`, an expected failure.
