# `tenant set` reported a cancellation although it took effect

**Found by** an independent tester (a model), in the area of management.

**Symptom.** With two controllers that could not reach each other, the command failed with "interrupted over 8 times", and its change took effect.

**Cause.** The leader and a waiting request on the other controller took the operation from each other, also after its commit step.

**Fix.** A waiting request takes over only an operation that has had no takeover. The cancellation of a committed operation says that the change is stored.

**Cost.** After a second failure of a controller, a waiting request waits for the leader.

**Test.** `CancellationSaysWhetherTheChangeIsStored` in `src/controller/operation/state_machine_test.cc` checks the message. The partition was
checked with the tester's script only.
