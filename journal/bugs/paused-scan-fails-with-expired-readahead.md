# A paused scan failed with 58030

**Found by** an independent tester (a model).

**Symptom.** A cursor that had paused for over 10 s, while the tenant wrote, failed at its next `FETCH`.

**Cause.** Its readahead requests were sent again at their original position, whose history the page servers had moved away meanwhile.

**Fix.** A page whose first request is refused is requested once more, at the current position.

**Cost.** A read that every page server refuses takes one more round trip.

**Test.** `tests/integration/storage/test_paused_scan.py`. It failed without the fix.
