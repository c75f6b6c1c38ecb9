# A caught cancel request failed the next statement of its query

## Found by

An independent tester (a model).

## Symptom

A `DO` block caught `query_canceled`, and the next statement of the same Query got `57014`. The check of cancel requests at
each statement introduced this.

## Cause

The request stays marked as canceled, and each statement's start raised the cancel again.

## Fix

A statement's start raises it at most once per message. A later message of the same extended-protocol request that was sent
before the cancel request is still canceled.

## Cost

None.

## Test

`test_caught_cancel_does_not_fail_the_next_statement_of_its_query` in `tests/integration/proxy/test_cancel_requests.py`,
which failed without the fix.
