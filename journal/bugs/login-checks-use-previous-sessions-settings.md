# The login checks ran with the previous session's settings

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A new client got `DEBUG` messages during its login, because another session had set `client_min_messages`.

**Cause.** A pooled backend keeps a session's settings until it installs those of the next one, and `check_login` ran before that.
`transaction_timeout` and the isolation level did not apply, because `run_in_transaction` overrides them.

**Fix.** The backend returns to the server's defaults before the login checks.

**Cost.** A session that moves to another compute can no longer reuse the settings that it shares with the backend's previous session. Not measured.

**Test.** `test_login_does_not_use_the_previous_sessions_settings` in `tests/integration/sessions/test_logins.py` failed without the fix.
