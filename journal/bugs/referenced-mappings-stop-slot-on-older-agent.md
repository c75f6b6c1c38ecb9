# References to rewrite mappings stopped a slot on an agent of 0.2.0

**Found by** an independent tester (a model) of the fixes for logical replication. No release has this bug.

**Symptom.** During an upgrade, catalog rewrites wrote over 32 MiB of mappings. After the agents had returned to 0.2.0, decoding failed with "read 16 instead of 36 bytes".

**Cause.** [An attempt to allow such rewrites](catalog-rewrite-refused-behind-slot.md) stored a reference instead of a mapping's content, at the feature level of 0.2.0.

**Fix.** The attempt is reverted. A compute of 0.2.0 reads a mapping only from its start-up archive, so no format without the content works for it.

**Cost.** A rewrite beyond 32 MiB of mappings is refused again.

**Test.** The tester's script, which needs the programs of 0.2.0, failed before the revert and passes after it. `tests/known_issues/test_open_slot_bugs.py` is a strict expected failure, so it fails if such a rewrite is accepted.
