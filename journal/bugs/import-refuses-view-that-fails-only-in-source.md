# An import refused views whose queries fail only in the source

**Found by** an independent tester (a model) who reviewed the [evaluation of views](import-fails-on-view-after-its-copy.md), which caused it.

**Symptom.** A view on `ll_to_earth` of earthdistance 1.1 was an obstacle, as was one that reads a parameter which `--set` supplies. The tenant could have refreshed both.

**Cause.** The import took most errors in the source for errors of the tenant, which has other extension versions, parameters and role names, and refreshes a view's inputs first.

**Fix.** Only a missing relation, function or schema, an unpopulated input or a data error is an obstacle. None is if the source has an extension, if `--set` names a custom parameter, if a role is renamed,
or if the view can read another populated one. A function's body records no dependencies, so these conditions are wider than the causes.

**Cost.** In those cases, an invalid view fails the import after its copy again. `tests/known_issues/test_open_import_bugs.py` shows that.

**Test.** `test_import_accepts_a_view_whose_query_fails_only_in_the_source` in `tests/integration/tenants/test_import_obstacles.py` failed without the fix.
