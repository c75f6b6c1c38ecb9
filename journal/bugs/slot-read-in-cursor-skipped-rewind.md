# A cursor missed a slot's reverted changes

**Found by** an independent tester (a model), in the area of clients, from the code.

**Symptom.** After a failed transaction had read a slot, a cursor that was declared earlier peeked at the slot without those changes, and a copy of the slot
that it made lacked them permanently. A consuming read failed with `55006`.

**Cause.** The pending rewind was applied when the function's expression was initialized, which for a cursor happens at its declaration.

**Fix.** It is applied before each call.

**Failed attempts.** None.

**Cost.** Not measured.

**Test.** `test_cursor_returns_changes_reverted_since_its_declaration` and `test_cursor_copies_changes_reverted_since_its_declaration` in
`tests/integration/compute/test_slot_transactions.py`, which failed without the fix.
