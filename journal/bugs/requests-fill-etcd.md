# A token's requests filled etcd

**Found by** an independent tester (a model), in the area of management.

**Symptom.** A token with only `set` repeated large requests, valid or not, until no command worked, not even its revocation.

**Cause.** Each operation kept its whole request and its error for a day, and nothing limited their number.

**Fix.** Settings are checked before an operation is stored. The copy that is kept has no options, and an error of at most 2,000 bytes.
Each token and each project has a daily budget of bytes, and audit entries leave etcd early when there are 1,000.

**Cost.** The budget allows about 50,000 changes per token, day and controller. It is in a controller's memory, suits etcd's default quota of 2 GB,
and limits only the rate at which tenants are created.

**Test.** `test_ended_operations_do_not_store_their_requests` and `test_token_has_a_budget_of_changes_and_can_still_be_revoked` in
`tests/integration/security/test_token_limits.py`. They failed without the fix.
