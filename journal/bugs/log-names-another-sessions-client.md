# The server log named another session's client

## Found by

An independent tester (a model) of clients and connectors.

## Symptom

With `%r` or `%h` in `log_line_prefix`, each line, including pgaudit's, had the address of the last session that was opened on the backend.
`log_connections` logged the start of a backend, but no session's login.

## Cause

An attachment restored the binary address, which SQL functions read, but not its text, which the log reads.

## Fix

Each attachment derives the text from the binary address. A login logs `connection authorized`.

## Cost

One numeric `getnameinfo` call per attachment; not measured. `log_disconnections` still logs backends, which the manual now says.

## Test

`tests/integration/sessions/test_logged_addresses.py`. It failed without the fix.
