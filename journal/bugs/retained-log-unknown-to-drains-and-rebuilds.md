# A deleted or replaced history depended on keepers that nothing protected

**Found by** an independent tester (a model); others found further
triggers.

**Symptom.** `tenant undelete` returned 1 of 1,001 acknowledged rows after one keeper had lost its disk. After keepers were
retired by the manual, `undelete` and `restore --undo` failed for good, and the remaining keeper stayed `recovering`.

**Cause.** A history stayed in its log during an object storage outage, and for its whole retention if its uncommitted tail
exceeded 512 KiB. Drains and rebuilds saw only the catalog's tenants. An empty keeper took the log for one whose creation it had
missed, and formed a quorum with a lagging keeper.

**Fix.** A long tail is stored as an object, so every history leaves the keepers once object storage works. Until then a drain
waits, and a starting keeper lists the log among those that it must recover.

**Cost.** A drain can wait for an outage of object storage to end. If a tenant is restored after its keeper majority is lost for
good, those keepers' drains wait until the replaced history expires or is purged.

**Test.** The first three tests of `tests/integration/tenants/test_retained_logs.py`. They failed without the fix.
