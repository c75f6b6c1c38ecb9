# `1M` meant one minute

**Found by** an independent tester (a model), in the area of management.

**Symptom.** With `--retention 1M` a deleted tenant was lost after a minute, and `--expires 1M` deleted a tenant after a minute.

**Cause.** Units ignored their case, and `m` stands for minutes.

**Fix.** The unit `M` is refused. So is a positive size or duration that would round to 0, which often means no limit.

**Cost.** A node file with such a value must be corrected. `m` still means minutes.

**Test.** `test_ambiguous_arguments_change_nothing` in `tests/integration/operations/test_arguments.py`. It failed without the fix.
