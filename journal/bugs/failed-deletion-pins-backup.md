# One failed deletion pinned a restored copy forever

**Found by** an independent tester (a model), on backup and restore.

**Symptom.** The second bucket never dropped a tenant that was purged later.

**Cause.** A restoration removed its job before its pin, so nothing repeated a failed deletion of the pin.

**Fix.** The job records that its objects are copied, and is removed after the pin.

**Cost.** One more write per restoration.

**Test.** `test_restoration_repeats_a_failed_deletion_of_its_pin` in `tests/integration/operations/test_unfinished_restorations.py`. It
fails on 0.2.0.
