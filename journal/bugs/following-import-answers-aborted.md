# Before its cutover, an imported tenant answered `aborted` for a committed token

**Found by** an independent tester (a model).

**Symptom.** During `tenant import --follow`, the tenant showed the row of a tagged transaction, but `baton.get_outcome` answered `aborted`.

**Cause.** [Tokens are copied](import-omits-transaction-tokens.md) only with the snapshot and at the cutover, and a missing token counted as aborted.

**Fix.** While the import's subscription exists, an unknown token raises `55000`.

**Failed attempts.** None.

**Cost.** One catalog lookup for each unknown token. Not measured.

**Test.** `test_outcome_of_a_later_token_is_unknown_until_the_cutover` in `tests/integration/tenants/test_import_unreplicated_state.py`, which failed without the fix.
