# Computes resolved no names after `/etc/resolv.conf` was replaced

## Found by

An independent tester (a model).

## Symptom

New backends reached no page server, and reads hung or failed with `58030`.

## Cause

The sandbox grants files by inode. The C library discarded its name servers when it could not read the new file.

## Fix

The agent [resolves the names of nodes](slow-name-lookups-stop-tenant.md). For `dblink` and subscriptions, each process inherits
the last resolver configuration that the postmaster could read.

## Cost

The postmaster reads that file before each fork. Not measured.

## Test

`test_compute_resolves_names_after_the_resolver_configuration_is_replaced` in `tests/integration/operations/test_host_names.py`
failed without the fix.

## What remains

Until their next swap, a tenant's own outgoing connections do not see the content of a replaced `/etc/resolv.conf` or
`/etc/hosts`. `tests/known_issues/test_open_name_bugs.py` shows it. The manual promises current addresses only between nodes, and `tenant swap`
ends the state. These designs were rejected without an implementation:

- A grant on `/etc` would expose the nodes' secrets, and Landlock can neither except a subdirectory nor add a rule later.
- The C library reads fixed paths, so copies in the data directory need a name service module with its own parsers of both files.
- A swap of every tenant after each replacement would disconnect all pinned sessions.
