# A confirmed setting reverted on a running candidate without etcd

**Found by** a reading of the code by a model.

**Symptom.** `tenant set` succeeded while an idle candidate was running but could not reach etcd. After a swap to it, the primary had the
previous setting.

**Cause.** An agent without a compute confirmed a change that it had not received.

**Fix.** The controller's request carries the stored record, which such an agent adds to its cached catalog.

**Cost.** One field in `CheckOptionsAppliedRequest`, which earlier releases ignore.

**Test.** `test_confirmed_setting_stays_on_a_candidate_without_etcd` in `tests/integration/swaps/test_slots_with_other_settings.py`. It
failed without the fix.
