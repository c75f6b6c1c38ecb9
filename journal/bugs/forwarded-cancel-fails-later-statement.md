# A forwarded cancel request failed a later statement

## Found by

An independent tester (a model).

## Symptom

A cancel request reached another proxy during a partition. The call returned after 5 s, and a later statement got `57014`.

## Cause

TCP delivered the forwarded request after its sender's timeout.

## Fix

The sender first asks the session's proxy for a deadline on that proxy's clock. The request is ignored after it, and the client's
call does not return before it without a confirmation.

## Cost

One more round trip between proxies. An older proxy still cancels at the first message.

## Test

`test_forwarded_cancel_request_has_no_effect_after_its_timeout` in `tests/integration/proxy/test_proxy_connections.py`, which
failed without the fix.
