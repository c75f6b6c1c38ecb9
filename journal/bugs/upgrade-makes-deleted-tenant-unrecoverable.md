# After an upgrade, a deleted tenant could not be undeleted

**Found by** an independent tester (a model) of upgrades.

**Symptom.** `tenant undelete` refused a tenant whose `baton.allowed_extensions` named an extension that was not installed. The previous
release had accepted that, and no command can change a deleted tenant's settings.

**Cause.** 0.2.0 added a check for misspelled extensions and libraries, and applied it to inherited settings too. That also refused
`backup restore`, a branch, and every other `tenant set`.

**Fix.** The check covers only the names that a request adds.

**Cost.** `backup restore` no longer names an allowed extension that the second site lacks, unless it is preloaded.

**Test.** `test_missing_extension_is_refused_only_where_it_is_added` in `tests/integration/tenants/test_inherited_settings.py`. It fails on 0.2.0.
