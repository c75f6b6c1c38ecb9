# A node closed a connection after its handshake timeout without a log line

**Found by** the page server's benchmark with 300 tenants on four cores.

**Symptom.** The saturated page server reset a new connection, and logged nothing.

**Cause.** Of the ways in which a node closes a new connection, only the timeout of the handshake left no line, counter or message for the client.
That it caused the benchmark's resets is inferred: the benchmark was not repeated.

**Fix.** The timeout logs a warning with the client's address, like a refused handshake.

**Cost.** None.

**Test.** `test_rpc_listener_enforces_its_limits` in `tests/integration/security/test_credentials.py`. Seen to fail without the fix.
