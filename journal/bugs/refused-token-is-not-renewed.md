# Some refusals of a token did not renew it

## Found by

An independent tester (a model).

## Symptom

After `400 TokenRefreshRequired` or `403 AccessDenied`, keys without an expiration failed until the node restarted.

## Cause

Only three error codes made the credentials command run again.

## Fix

Every 401 and 403 does, as does that code.

## Cost

With a credentials command, a request that is denied for another reason is retried for 3 s, and the command runs up to once a
second.

## Test

`RenewsCredentialsAfterOtherRefusals` in `src/object_store/s3_transport_test.cc` failed without the fix.
