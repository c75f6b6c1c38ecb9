# Commands waited for a tenant with an outdated login

**Found by** an independent tester (a model) of the operator's tools, as a command that took 60 s beside a deletion. The other
cases followed from the code.

**Symptom.** After `ALTER ROLE postgres PASSWORD` or `NOLOGIN`, `baton up` failed after 60 s with "does not accept writes". So did a
successful `tenant create` after a concurrent rotation of passwords, and with "has no running replica" after `--replicas=0`. After a
concurrent deletion it waited for 60 s.

**Cause.** `wait_until_serving` kept the record from the command's start. It counted a refused password as success only for
branched and restored tenants, and there without a primary, although a proxy refuses logins to a stopped tenant by itself.

**Fix.** The wait rereads the record from etcd every second, and fails at once for a deleted tenant. After a refused login it has a
candidate agent confirm or start a primary.

**Cost.** Reads of etcd every second while the tenant does not serve.

**Test.** `tests/integration/tenants/test_wait_until_serving.py`. Its five cases failed without the fix.
