# A request without a key took effect after its refusal

**Found by** a developer (a model), by reading the code of management.

**Symptom.** A deletion's acceptance was delayed on its way to etcd. The controller tried again, found the tenant protected, and refused. The delayed write then arrived, and the tenant was deleted once it was unprotected.

**Cause.** Only the refusal of a request with an idempotency key was stored under the operation's id, where it makes the acceptance's condition fail.

**Fix.** A refusal is also stored if an acceptance with an unknown outcome has preceded it.

**Cost.** One more write to etcd in that case.

**Test.** `test_delayed_acceptance_fails_after_the_refusal_of_a_request_without_a_key` in `tests/integration/operations/test_late_requests.py`. It failed without the fix.
