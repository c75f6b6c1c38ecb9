# The reverse subscription turned null array elements into strings

**Found by** an independent tester (a model), on imports.

**Symptom.** A PostgreSQL 15 source with `array_nulls = off` stored `'NULL'`, and `--back` failed for good. With `xmloption = document`, an XML
fragment stopped the subscription.

**Cause.** A subscription passes text, and only the bundled PostgreSQL parses it independently of these settings. The same mistake had three more
cases. A subscriber before PostgreSQL 15 does not request exact dates, intervals and floats. Nothing compared the reverse direction's format
of `money`. And the forward comparison used the URL's `options`, which a WAL sender does not get.

**Fix.** `--reverse` refuses these parser settings before it changes anything if the source has such types, and prints the `ALTER ROLE` that
the apply worker needs. `baton_reverse` has fixed output formats. Both directions compare `money` in sessions like the subscription's.

**Rejected.** Setting the role's parameters without asking would change the results of an application that uses that role. Binary mode needs
PostgreSQL 14, and fails for arrays of types without binary I/O.

**Failed attempt.** The first fix also set the role's `search_path`, a regression that an independent tester (a model) found: a login trigger with an
unqualified name refused its sessions. `test_reverse_role_passes_a_login_trigger_with_an_unqualified_name` failed with it. The setting is removed.

**Cost.** A source with the bundled PostgreSQL needs that statement too, since no query shows its patch.

**Test.** The three tests of `tests/integration/tenants/test_import_text_formats.py` failed without the fix.
