# One session's `SET` discarded the tenant's value of a library's setting

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** After one session had set `hnsw.ef_search` before loading its library, other sessions got the built-in 40 instead of the tenant's 200. With
`pgaudit.log`, they were not audited.

**Cause.** When that session came to a backend with the library, the switch restored the server's default before anything had saved it. It therefore made the
built-in value the backend's default.

**Fix.** The default is saved first. A saved default that the library rejects gives way to the built-in one, as in PostgreSQL, instead of ending the backend.

**Failed attempts.** None.

**Cost.** None.

**Test.** `test_placeholder_leaves_the_default_of_a_library` in `tests/integration/sessions/test_setting_switch.py`. It failed without the fix.
