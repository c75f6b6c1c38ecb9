# The agent's connections lowered the backend limit

**Found by** an independent tester (a model).

**Symptom.** With `max_connections=12`, of which two are reserved, the ninth transaction of an ordinary role got `53300`.

**Cause.** The agent's two connections used ordinary slots, and PostgreSQL keeps the reserved ones free in addition.

**Fix.** A compute has two slots beyond `max_connections` (patch 71), and the pools may use all of `max_connections`. Ordinary
roles get all but the reserved two, which remain for logins, superusers and requests that only prepare statements.

**Cost.** Up to two more backends.

**Test.** `test_ordinary_role_gets_every_connection_that_is_not_reserved` in `tests/integration/compute/test_backend_pool.py`.
It failed without the fix.
