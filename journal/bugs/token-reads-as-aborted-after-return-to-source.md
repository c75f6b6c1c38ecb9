# A committed token read as aborted after `cutover --back` and a new import

## Found by

An independent tester (a model) of imports and extensions.

## Symptom

The new tenant had the transaction's row, but `get_outcome` answered `aborted`, so a retry would have applied it twice.

## Cause

The reverse subscription moves rows without tokens, and nothing in a plain PostgreSQL source recorded that.

## Fix

`--back` leaves an empty publication, which a role without superuser rights can create and which no comparison or dump of an import
includes. A later import records it as a source of missing tokens.

## Cost

Unknown tokens fail in that tenant until `SET outcome_tokens.complete = on`.

## Test

`test_later_import_does_not_call_a_token_of_the_tenant_aborted` in `tests/integration/tenants/test_return_to_source.py` failed with 0.2.0.
