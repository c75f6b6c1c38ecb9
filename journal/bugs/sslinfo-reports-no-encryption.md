# `sslinfo` reported no encryption

**Found by** a model's code review.

**Symptom.** `ssl_is_used()` returned false on a TLS connection.

**Cause.** It described the pooled backend, which has no connection of its own.

**Fix.** It describes the session's connection to the proxy, as `pg_stat_ssl` does (patch 81).

**Cost.** None.

**Test.** `test_sslinfo_describes_the_connection_to_the_proxy` in `tests/integration/security/test_encryption.py`. It failed
without the fix.
