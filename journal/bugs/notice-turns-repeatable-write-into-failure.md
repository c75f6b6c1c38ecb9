# A notice turns a repeatable write into `40001`

## Found by

An independent tester (a model).

## Symptom

A trigger raises a notice, and the primary crashes before the autocommit `INSERT` ends. The client got `40001` on a usable
connection instead of the result. That error is true: the write had no effect.

## Cause

The proxy counted a notice as a shown result.

## Fix

The proxy repeats the request, and gives the successor the up to 4 kB that the client has seen. The backend refuses every commit and outside effect of that request
until its reply has matched those bytes, and cancels it at the first difference. The proxy, which compares them too, then closes the attachment and sends `40001`.

## Rejected

- Ignoring notices. One can carry data of the lost attempt, such as an id from a sequence, so a repetition's success could be a wrong answer.
- Comparing only in the proxy, which sees a difference after the repeated statement may have committed.
- Holding notices until the result, which would end the progress reports of long statements.

## Cost

A request whose notices differ gets its `40001` only once the repetition has reached the difference. A procedure that commits before its notice is never repeated.

## Test

`test_write_that_has_sent_a_notice_commits_only_with_the_same_notice` in `tests/integration/proxy/test_request_repetition.py`.
It fails if the backend allows the commit.
