# A recorded literal failed its prepared statement

**Found by** an independent tester (a model).

**Symptom.** A named statement compared `'20030102'` with a date column that then became an integer, or with columns of both
types. Its first execution on another backend got `22P02` for `"2003-01-02"`.

**Cause.** The [literal record](literals-change-on-another-backend.md) was substituted before the analysis that showed whether it still
applied, so that analysis could fail. The record also included literals that had a second, non-temporal type.

**Fix.** That analysis runs in a subtransaction. After an error of class 22 or 42, the statement is analyzed with the current settings. The
record now has settings instead of values, so a literal may have several types.

**Cost.** One subtransaction, without a transaction id, when a backend first analyzes such a statement for a session. Not measured.

**Test.** `test_literal_of_another_type_is_converted_from_its_own_text` in `tests/integration/sessions/test_differential.py`. All
cases failed without the fix.
