# A prepared statement's literal changed without a catalog change

**Found by** an independent tester (a model), in the area of sessions.

**Symptom.** After `SET DateStyle`, a prepared `INSERT` stored February 1 instead of January 2 once it ran on another backend.

**Cause.** The statement's fingerprint had three inputs besides the catalog: whether the transaction had locked a sequence that a default names, whether the
types of the parameters of `INSERT ... SELECT` were still unknown, and whether the session had had a temporary schema, which a swap forgot.

**Fix.** Only the relations of range tables are described in full. The first analysis of `INSERT ... SELECT` takes its fingerprint from a second one with the
inferred types. A literal record with a reserved key carries the temporary schema's flag, which older computes store and ignore.

**Failed attempts.** None.

**Cost.** An `INSERT ... SELECT` with parameters and such a literal is analyzed twice when it is prepared. Not measured.

**Test.** `test_literal_keeps_its_value_whatever_the_session_has_done` in `tests/integration/sessions/test_literal_records.py`. Its three cases failed without
the fix.
