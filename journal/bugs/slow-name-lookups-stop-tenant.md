# Slow name lookups stopped a tenant

## Found by

An independent tester (a model).

## Symptom

With one silent name server and a dead keeper, or with a lost machine whose name timed out, a healthy primary was fenced and no
successor started.

## Cause

A compute called `getaddrinfo` on the thread that streams its WAL. Other nodes ran all lookups on one thread, without a cache, and
a lookup counted toward the 2 s in which an HTTP connection must be established.

## Fix

Each process has a cache that keeps the last successful answer and refreshes each name on its own thread
(`src/common/name_cache.cc`). A node fills it with the catalog's hosts. RPC and HTTP clients use it. A compute starts no thread:
its agent writes the addresses of its keepers and page servers to `baton.hosts`. A name in `listen` is resolved once.

## Cost

A new RPC connection waits up to 100 ms for a fresh answer. A compute sees a changed address after up to 4 s, and a name that was
removed keeps its last address. An agent looks up each name that its computes use every 3 s.

## Test

`test_tenant_survives_faults_while_no_name_server_answers` and `test_nodes_reconnect_to_object_storage_while_its_name_times_out`
in `tests/integration/operations/test_host_names.py` did not pass without the fix: the first failed, and the second was stopped after 200 s.

## What remains

A process that starts while lookups are slow must wait for its first answer. That includes each CLI command, which can time out
meanwhile.
