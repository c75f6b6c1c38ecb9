# Names with IPv4 and IPv6 addresses made nodes unreachable

## Found by

An independent tester (a model).

## Symptom

Nodes that listened on IPv4 were all `down` if their names also had an IPv6 address.

## Cause

RPC clients tried only a name's first address.

## Fix

They try each address, and the name cache puts the one that worked first.

## Cost

For a name with several addresses, a proxy opens one more connection before each link to a compute.

## Test

`test_names_whose_first_address_refuses_connections` in `tests/integration/operations/test_host_names.py` failed without the fix.
