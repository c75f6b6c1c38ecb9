# A repeated transaction start reported another encoding

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** After `BEGIN; SET LOCAL client_encoding = 'LATIN1'` and a crash, the transaction continued, but the client got ParameterStatus `UTF8` and then `LATIN1` again.
A statement that the driver encoded in between committed other characters. `standard_conforming_strings` changed in the same way.

**Cause.** The proxy forwarded the successor's reports while it repeated the start of the transaction. They describe the state before the repeated `SET`.

**Fix.** The proxy withholds the reports until the repetition has matched, and then forwards the latest one of each parameter if it differs from the client's value.
An abandoned or interrupted repetition discards them, because the next compute reports every parameter.

**Cost.** None.

**Test.** `test_repeated_transaction_start_reports_no_parameter_change` in `tests/integration/proxy/test_request_repetition.py` failed without the fix.
`RepetitionReportsOnlyParametersThatDifferAtItsEnd` in `src/proxy/session/recovery_test.cc` covers a parameter that does differ.
