# A session used another session's text search configuration

## Found by

An independent tester (a model) of clients and connectors.

## Symptom

With an unqualified `default_text_search_config` and a schema per customer, a session stored the lexemes of another customer's configuration.

## Cause

PostgreSQL resolves a name from the configuration file at its first use, and caches the OID until the setting is assigned again.

## Fix

`attach_caches` resets that cache when the backend's cache owner changes.

## Cost

One lookup in the catalog cache per transaction that uses the setting. Not measured.

## Test

`tests/integration/sessions/test_text_search_configuration.py`, which failed without the fix.
