# An import from a tenant omitted its transaction tokens

**Found by** an independent tester (a model).

**Symptom.** The new tenant had the rows of tagged transactions but not their tokens, so `get_outcome` would answer `aborted` and a retry would commit twice.

**Cause.** Dumps and publications omit `baton.tokens`, so that stock PostgreSQL can use them.

**Fix.** The import copies that table in the dump's snapshot, and the cutover replaces it after writes have stopped. If the table has any page, the import refuses a role that
cannot read it. It also refuses another encoding if the table has fingerprints of purged tokens, because those hash the encoded bytes.

**Failed attempts.** None.

**Cost.** The write pause includes a copy of all tokens. The role `app` needs `GRANT SELECT ON baton.tokens` to import a database that has tokens.

**Test.** The four tests with `tokens` in their names in `tests/integration/tenants/test_import_unreplicated_state.py`. They failed without the fix.
