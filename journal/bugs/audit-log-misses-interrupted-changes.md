# The audit log missed interrupted changes

**Found by** an independent tester (a model), in the area of management.

**Symptom.** A swap whose controller was killed, and a drain whose command was interrupted, took effect without an entry.

**Cause.** A change without an operation wrote its entry only at its end.

**Fix.** It first stores an entry with the result `unknown`, which the final one replaces.

**Failed attempt.** The first fix uploaded the entry of a running change, which then stayed beside the final one, as an independent tester
(a model) found. An unfinished entry now stays in etcd for a day.

**Cost.** One more write to etcd, or up to 0.5 s for a command while etcd is frozen. A change of over a day keeps both entries.

**Test.** `test_swap_is_audited_before_its_end` in `tests/integration/security/test_audited_changes.py`. It failed without the fix.
The regression has `test_change_that_spans_an_upload_has_one_entry` there.
