# A refused request deleted a later tenant

**Found by** an independent tester (a model), in the area of management.

**Symptom.** A deletion waited in a frozen controller while its repetition got `not_found`. It then deleted the tenant that the client had created since.

**Cause.** A refusal was not stored under the idempotency key.

**Fix.** Every refusal that depends on the cluster's state is stored, except `unavailable`.

**Cost.** One write to etcd per refusal with a key. After `busy`, a client needs a new key.

**Test.** `test_refused_request_stays_refused` and `test_refused_creation_does_not_follow_a_deletion` in `tests/integration/tenants/test_repeated_requests.py`.
They failed without the fix. The simulation has the planted bug.
