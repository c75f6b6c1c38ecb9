# New connections found no operator for an altered type

**Found by** an independent tester (a model).

**Symptom.** After a column had changed from `json` to `jsonb`, equality on an array of the table's row type still failed
with `42883` on new connections.

**Cause.** PostgreSQL resets the cached operators of only the altered row type, not of the types that contain it. It relies
on a new backend for those.

**Fix.** In a pooled backend, each invalidation of a relation resets the cached operators of all types, and the cache of
operator lookups.

**Cost.** One more pass over the type cache per invalidation. Not measured.

**Test.** `test_later_session_finds_the_operator_of_an_altered_element_type` in
`tests/integration/sessions/test_shared_caches.py`. It failed without the fix.
