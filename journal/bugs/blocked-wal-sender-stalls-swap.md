# A replication client that did not read stalled a planned swap

## Found by

Two independent testers (models).

## Symptom

With a subscriber whose table was locked, balancing or `node drain` left the tenant without reads and writes for as long as the
lock lasted. `tenant swap` took 5 s and emptied unlogged tables.

## Cause

The clean stop waited without a limit for every process to absorb its barrier. A WAL sender blocked in sending its FATAL message,
or in a `COPY`, never did. The primary had handed over its sessions and could not resume while that command ran.

## Fix

The stop sends SIGTERM to the remaining WAL senders every 50 ms, which ends a blocked write. If any process has not ended after 5
s, the stop is abandoned before it has logged anything (patch 97), and the primary resumes.

## Cost

A blocked client adds the second for which the stop waits for confirmations.

## Test

In `tests/integration/swaps/test_swap_with_wal_senders.py`, both cases of `test_swap_is_clean_although_a_client_does_not_read` and
`test_primary_resumes_if_a_frozen_process_blocks_an_optional_swap` failed without the fix.
