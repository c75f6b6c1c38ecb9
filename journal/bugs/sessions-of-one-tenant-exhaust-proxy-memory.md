# The sessions of one tenant exhausted the shared proxy's memory

## Found by

An independent tester (a model) of the cases that this journal had left open.

## Symptom

The role `app` of a tenant with `--memory 512MB` opened idle sessions with 30 MB of prepared statements each. A proxy with 1 GiB to spare
aborted with `std::bad_alloc` in the 33rd, which ended the sessions of all tenants. 0.2.0 did the same.

## Cause

The proxy limited [each session](session-grew-proxy-without-bound.md), but not the sum of a tenant's sessions.

## Fix

At each tick of its relay loop, a connection charges its tenant in the `SessionRegistry` for what it retains beyond 6 MB. While the sum
exceeds 512 MB, a session whose charge is at least the average ends, with an error that names the limit and the SQLSTATE of any other
termination. The largest session always qualifies. A closed session is charged too, since it keeps its memory for up to 60 s if its client
does not read. One that this limit ends is freed within 1 s.

## Failed attempt

At first only 1 MB was uncharged, which is less than a window of flow control. An independent tester (a model) showed that 105 of 600 slow readers then lost their
sessions. `test_tenant_limit_ignores_what_flow_control_lets_every_session_retain` failed on that version.

## Cost

No work per message. One size computation per session and tick, and a lock for sessions above 6 MB; not measured. A tenant above the limit
loses sessions, and no setting raises it.

The sum can exceed the limit by what arrives before the next tick, and by the sessions that ended in the last second. The first 6 MB of each
session is bounded only by `max_connections`, and the limits of several tenants add up. The former is an open bug
(`test_many_medium_sessions_stay_within_the_proxys_memory_limit_per_tenant` in `tests/known_issues`); a lower threshold is the failed attempt above.

## Test

`test_tenant_limit_ends_a_large_session` in `tests/integration/proxy/test_session_memory_limit.py`. It failed without the fix.
