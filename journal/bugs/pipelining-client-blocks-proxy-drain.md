# A pipelining client blocked a proxy's drain

## Found by

An independent tester (a model).

## Symptom

`node drain` did not return. On SIGTERM the same client got `08007`.

## Cause

A drain ended only idle sessions, and this one always had a request outstanding.

## Fix

In the last phase of a drain, the proxy forwards a newly arrived request only to continue an open transaction. The session then
ends with `57P01`.

## Cost

During that phase a transaction's requests are not pipelined.

## Test

`test_stopping_proxy_ends_a_pipeline_between_its_transactions` in `tests/integration/proxy/test_running_requests.py`, which failed
without the fix.
