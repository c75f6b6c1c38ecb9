# An import stored a non-ASCII search path in the wrong encoding

**Found by** an independent tester (a model) of imports and cutovers.

**Symptom.** With a LATIN1 database and a non-ASCII schema name in the `search_path` of its server, unqualified names did not resolve in the tenant. No note
named the parameter.

**Cause.** A setting of the tenant is stored in UTF-8, and PostgreSQL does not convert its configuration to the encoding of a database.

**Fix.** The import does not copy a non-ASCII value unless the encoding of the database is UTF8. A note names the value.

**Failed attempts.** None.

**Cost.** The user must set such a value with `ALTER DATABASE`.

**Test.** `test_import_names_a_search_path_that_needs_an_encoding_conversion` in `tests/integration/tenants/test_import_settings.py`.
