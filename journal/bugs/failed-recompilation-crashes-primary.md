# A failed recompilation of a function crashed the primary

**Found by** an independent tester (a model). It was caused by [the fix of shared
functions](function-uses-other-sessions-types.md), and is in no release.

**Symptom.** A range type's `subtype_diff` in PL/pgSQL failed to compile for a second session. That session's next call ended
in SIGSEGV.

**Cause.** The function was compiled again in place. The type cache still pointed at it, and the half-built structure already
had the session's stamp.

**Fix.** `plpgsql_compile` ignores a remembered function that is not in its hash table, which a function enters only when it
is complete.

**Cost.** None.

**Test.** `test_function_of_the_type_cache_survives_a_failed_recompilation` in
`tests/integration/sessions/test_shared_caches.py`. It failed without the fix.
