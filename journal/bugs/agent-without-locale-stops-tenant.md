# A primary on a machine without a database's locale refused every client

## Found by

An independent tester (a model), with a script against 4c35059.

## Symptom

After a swap, the tenant stayed unavailable although another candidate had the locale.

## Cause

PostgreSQL loads a database's locale at each login. The agent's probes use no database, so the compute counted as healthy.

## Fix

A database's locale is a [requirement](../machine-requirements.md), and the agent declines before it fences the primary.

## Cost

None beyond that mechanism.

## Test

`test_suspended_tenant_resumes_on_the_only_agent_with_its_locale` in `tests/integration/swaps/test_machine_requirements.py`.
