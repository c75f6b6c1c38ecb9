# `tenant set` failed beside a down candidate

**Found by** an independent tester (a model).

**Symptom.** The change was in effect at once, but the command failed after 50 s.

**Cause.** It waited for every candidate, because one with an old catalog would revert the change in a swap without etcd.

**Fix.** A majority of the tenant's keepers adopts the record instead. Each start asks such a majority, in parallel with its check of the page servers.

**Limit.** Keepers save their catalog in the background, as candidates did before. The change can be reverted if they crash within that moment and etcd is down too.

**Test.** `test_candidate_that_was_down_during_a_change_keeps_it_without_etcd`.
