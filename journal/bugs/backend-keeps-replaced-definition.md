# New connections used a replaced support function or cast

**Found by** an independent tester (a model).

**Symptom.** After a range type's `subtype_diff` was rewritten from SQL to PL/pgSQL, new connections got `42601`. After a
foreign key's cast was replaced, they called the dropped function. A session could alternate between an old and a new `%TYPE`.
A shared plan kept another session's result of a user-defined operator in `= ANY (...)`, or of a cast of array elements.

**Cause.** PostgreSQL never invalidates the `FmgrInfo`s of the type cache and of foreign keys, and relies on new connections
having new backends. A session owned a compiled function on each backend that it had used. Operators and element casts are
folded without `evaluate_function`.

**Fix.** A backend records the functions that it looks up or inlines. After one of them, or any cast, operator or operator
class has changed, it returns the next session to the queue and exits. A session gives up its cache entries on a backend when it
runs on another. Folding counts every user-defined function (patch 76).

**Cost.** One backend start for each pooled backend after such a change, or after a reset of all caches, which each call of
`pg_logical_slot_get_changes` causes in its backend. Not measured.

**Test.** In `tests/integration/sessions/test_shared_caches.py`: `test_later_session_calls_the_replaced_function_of_a_range_type`,
`test_later_session_checks_a_foreign_key_with_the_replaced_cast`, `test_session_does_not_return_to_an_older_compilation` and two
cases of `test_result_follows_the_settings_of_its_session`. They failed without the fix.
