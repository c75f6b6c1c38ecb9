# A switch of sessions changed or rejected a valid setting

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** A session with a Cyrillic `application_name` got a notice before every reply, and a truncated name. A session with `log_parser_stats` ended with
`57P01` after one with `log_statement_stats` had used its backend.

**Cause.** The switch set each stored value like a new one. PostgreSQL truncates a name before it escapes it, and rejects either of those two settings while the
other is on.

**Fix.** The switch truncates no name, and skips the check hook of a Boolean setting unless that computes additional state.

**Failed attempts.** Retrying rejected values after the pass was considered. It fails if a session's reset value of one setting conflicts with its current value
of the other.

**Cost.** None.

**Test.** The tests of the name and of the exclusive settings in `tests/integration/sessions/test_setting_switch.py`. They failed without the fix.
