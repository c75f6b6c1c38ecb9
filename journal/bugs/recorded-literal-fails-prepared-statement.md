# A recorded literal failed its prepared statement

**Found by** an independent tester (a model), in the area `pool and login fixes`.

**Symptom.** A named statement compared `'20030102'` with a date column that then became an integer, or with columns of both
types. Its first execution on another backend got `22P02` for `"2003-01-02"`.

**Cause.** The [literal record](literals-change-on-another-backend.md) is substituted before the analysis that shows whether it still
applies, so that analysis could fail. The record also included literals that had a second, non-temporal type.

**Fix.** That analysis runs in a subtransaction. After an error of class 22 or 42, the statement is analyzed with its own text. The
record omits every literal that has several types.

**Cost.** One subtransaction, without a transaction id, when a backend first analyzes such a statement for a session. Not measured.

**Test.** `test_literal_of_another_type_is_converted_from_its_own_text` in `tests/integration/sessions/test_differential.py`. All
cases failed without the fix.
