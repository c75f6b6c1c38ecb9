# A swap to a machine with another sort order corrupted an index

## Found by

An independent tester (a model), with a script against 4c35059.

## Symptom

Index scans missed keys, and a primary key accepted a duplicate.

## Cause

Nothing compared the machines. PostgreSQL's own version of a libc collation is only the release of the C library, and it only warns.

## Fix

The primary logs a fingerprint of each collation that an object uses, and agents with another one decline; see
[machine-requirements.md](../machine-requirements.md).

## Cost

An upgrade of the operating system needs the procedure in `docs/machine-requirements.md` for such tenants.

## Test

`test_agent_declines_before_fencing_until_the_object_is_dropped` in `tests/integration/swaps/test_machine_requirements.py`.
