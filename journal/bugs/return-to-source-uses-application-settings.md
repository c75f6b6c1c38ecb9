# A reverse cutover ran with the source's timeouts and event triggers

## Found by

An independent tester (a model) of imports.

## Symptom

With a `statement_timeout` in the source, `--back` failed after it had emptied the materialized views. If `--from` named no superuser, an event
trigger logged the last statements of `--reverse`, and the subscription later stopped at a duplicate key.

## Cause

Only the tenant's URL disabled timeouts and event triggers. An ordinary role cannot disable the latter.

## Fix

A refresh disables both in its own session, in either direction. `--reverse` names the event triggers that would still fire, before any change.

## Cost

`--reverse` is refused for such a source until its triggers are disabled.

## Test

`test_return_has_no_timeouts_and_fires_no_event_triggers` and `test_reverse_cutover_names_event_triggers_that_it_cannot_suspend` in
`tests/integration/tenants/test_return_to_source.py` failed with 0.2.0.
