# An import showed passwords to monitoring roles

## Found by

An independent tester (a model) of imports.

## Symptom

After `import --follow` and `cutover --reverse`, a member of `pg_read_all_stats` read the password of `--from` and that of `baton_reverse`
in the tenant's `pg_stat_statements`.

## Cause

`CREATE SUBSCRIPTION` and `CREATE ROLE` had them as literals, which no version normalizes. `log_statement`, any error and
`pg_stat_activity` showed the same text, in the source too, and so did the restore of a user mapping.

## Fix

A secret is a bound parameter, and a `DO` block executes its statement and drops the context of an error. That alone fails with
`pg_stat_statements.track = all` and `log_statement = all`, so the transaction first disables them, and is refused if its role may not.
All sessions of an import in the tenant have those settings.

## Cost

The tenant's log lacks the statements of an import. `--reverse` is refused for such a source unless `--from` may change the setting.

## Test

`test_no_server_records_a_password` and `test_reverse_cutover_refuses_a_setting_that_would_record_its_password` in
`tests/integration/tenants/test_import_passwords.py` failed with 0.2.0.
