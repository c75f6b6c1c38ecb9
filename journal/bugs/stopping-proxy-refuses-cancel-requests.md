# A stopping proxy refused cancel requests

## Found by

An independent tester (a model), area `proxies`.

## Symptom

After SIGTERM, a canceled `UPDATE` committed.

## Cause

The proxy closed its listeners while statements continued for 10 s.

## Fix

It keeps listening until its sessions have ended, and refuses new ones with `57P03`.

## Cost

A load balancer that only opens TCP connections notices the stop up to 10 s later.

## Test

`test_stopping_proxy_accepts_cancel_requests_and_refuses_sessions` in `tests/integration/proxy/test_running_requests.py`, which
failed without the fix.
