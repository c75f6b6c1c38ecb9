# A slot that its reader had created again confirmed undelivered changes

**Found by** an independent tester (a model), from the code.

**Symptom.** A transaction read a slot, dropped and created it, and read it twice. After a swap had interrupted the transaction, the slot did not return those changes again.

**Cause.** A backend remembered its pending reads by the slot's address, which the new slot reuses. It was therefore not counted as a reader of the new slot.

**Fix.** Each entry counts its creations, and a backend remembers that count too.

**Cost.** None.

**Test.** `test_next_term_returns_the_changes_of_a_slot_that_its_reader_has_created_again` in `tests/integration/compute/test_interrupted_slot_reads.py`. It failed without the fix.
