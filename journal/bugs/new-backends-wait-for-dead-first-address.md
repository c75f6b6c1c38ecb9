# New backends waited for a dead address after an incomplete lookup

## Found by

An independent tester (a model).

## Symptom

The page servers' name had one address that dropped packets. After lookups had returned only that one for 5 s, the first read of
each new backend took 10 s, although the name was complete again.

## Cause

The name cache kept the first address of the previous answer in front, whether or not it had ever accepted a connection.

## Fix

It stores the address that a connection has fallen back to, and moves only that one to the front.

## Cost

None.

## Test

`test_reachable_address_is_first_again_after_an_answer_that_lacked_it` in `tests/integration/operations/test_host_names.py` failed
without the fix.
