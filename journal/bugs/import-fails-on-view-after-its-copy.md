# An import failed only after its copy on a materialized view

**Found by** independent testers (models) of imports.

**Symptom.** Without `--check`, a view that cannot be refreshed failed the import after its copy. `--check` refused a view whose function takes a table's name from a row, and accepted one that fails only for a row.

**Cause.** [The trial](import-check-accepts-unrestorable-schema.md) refreshes the views over empty tables, which proves neither outcome.

**Fix.** Before the copy, each view's query runs on the source's rows, with an empty `search_path` and in a read-only transaction. A temporary `SECURITY DEFINER` function gives it the view's owner as a role that it
cannot reset. A missing object or an unpopulated input is an obstacle. So is a data error. A [later fix](import-refuses-view-that-fails-only-in-source.md) narrowed these cases.

**Remainder.** A query that takes over 10 s, all queries after 30 s, and those of a standby or of an owner that the role of `--from` cannot assume are left to the trial and the copy. So is a
function that uses a built-in object which PostgreSQL 17 lacks: the trial names it in a note. `tests/known_issues/test_open_import_bugs.py` shows a slow query, a standby and a source with an extension.

**Failed attempts.** Refusing on the trial's error alone, which refused valid sources.

**Cost.** Up to 40 s of queries in the source, and one rolled-back transaction per view.

**Test.** Four cases of `test_check_finds_what_only_a_restore_shows` and `test_trial_accepts_a_table_name_from_a_row` in `tests/integration/tenants/test_import_obstacles.py` failed without the fix.
