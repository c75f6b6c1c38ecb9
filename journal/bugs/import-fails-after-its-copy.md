# Four kinds of source failed an import after its dump

**Found by** an independent tester (a model).

Further testers (models) found the second and the fourth.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A table that is partitioned by the hash of an enum array violated its partition constraint | The hash depends on the values' OIDs, and `pg_dump` looks only for a plain enum | If a hash key is an array, range or record, the rows are loaded through the partition root |
| A syntax error for a role, table or column of PostgreSQL 15 named `system_user` or `json` | The source quoted only its own keywords | The dump, the role statements and the cutover's definitions quote all names |
| A child table of PostgreSQL 15 that makes an inherited column generated | PostgreSQL 16 forbids it | The import is refused before the copy, with the column's name |
| `invalid value for parameter "default_text_search_config"` | The restore's sessions got the source's value, which named no configuration | It is omitted if the source database lacks it too. A built-in one that only the tenant lacks is refused before the copy |

**Cost.** Routing the rows; not measured.

**Test.** One test for each in `tests/integration/tenants/test_import_results.py`, which failed without the fixes. None covers the last refusal.
