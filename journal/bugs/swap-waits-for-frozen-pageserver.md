# A swap waited two minutes for a frozen follower page server

**Found by** an independent tester (a model).

**Symptom.** The owner refused the first request for the start-up archive, and the agent then waited only for the frozen follower.

**Cause.** A failed request was repeated only if another one was already running at that moment.

**Fix.** Every server that has failed with a retryable error is asked again while any other has not answered.

**Cost.** None.

**Test.** `test_owner_is_asked_again_while_the_follower_is_frozen` in `tests/integration/swaps/test_pageserver_obstacles.py`. It failed without the fix.
