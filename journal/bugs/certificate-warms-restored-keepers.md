# A certificate warmed keepers that were restored with etcd and the bucket

**Found by** an independent tester (a model) of [the fix](rebooted-keeper-awaits-dead-pageserver.md) that caused it.

**Symptom.** While keeper C was cut off, A returned and committed with B. A, B, etcd and the bucket were then restored to a time when A was
excluded. The tenant served without that commit, and did not wait for the stopped page server that had it.

**Cause.** C still offered its certificate as proof that the others had committed nothing, and both restored lists confirmed it.

**Fix.** C polls the bucket for each exclusion that it has certified (`ListingWatch`). A release without C must remove that listing before any commit. C offers
a certificate only if every read has listed the exclusion since a time at which C was corroborated and etcd listed it too. A reboot of the machine with
B and etcd does not interrupt these reads, so that tenant still waits for no dead page server. `BUCKET_RESTORE` in `spec/exclusions.pml` checks the rule, and finds the loss without it.

**Rejected.**
- Skipping only page servers that were already dead when C was last corroborated. Such a page server can return together with A.
- Ending the offer for good after one failed read. A keeper can be dead for days.

**Cost.** Four reads of the bucket per second and certificate, which exist only while a keeper is silent. If the bucket is unreachable for 3 s while C is not
corroborated, the rebooted keeper waits for every page server again. That includes a blob service on the rebooted machine, whose restart C cannot tell from a restore.

**Limits.** Like corroboration, the rule needs a clock, because object storage has no sessions: a release, a commit and a restore between two successful reads
are missed, and those can be 3 s apart. The model also omits a restore of the bucket alone between the two writes of one release.

**Test.** `test_certificate_warms_no_keeper_that_was_restored_with_etcd_and_the_bucket` in `tests/integration/log/test_keeper_restored_etcd.py` failed without the fix.
