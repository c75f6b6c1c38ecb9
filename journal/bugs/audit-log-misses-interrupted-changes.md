# The audit log missed interrupted changes

**Found by** an independent tester (a model), in the area of management.

**Symptom.** A swap whose controller was killed, and a drain whose command was interrupted, took effect without an entry.

**Cause.** A change without an operation wrote its entry only at its end.

**Fix.** It first stores an entry with the result `unknown`, which the final one replaces.

**Cost.** One more write to etcd, or up to 0.5 s for a command while etcd is frozen. If the first entry has moved to the bucket meanwhile, both stay.

**Test.** `test_swap_is_audited_before_its_end` in `tests/integration/security/test_audited_changes.py`. It failed without the fix.
