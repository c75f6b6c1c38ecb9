# Slow, hung and failing disks counted as healthy

**Found by** an independent tester (a model).

**Symptom.** A page server whose disk completed no write stayed the owner, so nothing was uploaded. A keeper that needed 1.5 s per write stayed in its quorums with health `ok`.

**Fix.** `DiskMonitor` probes each data directory. A hung or failing disk makes the node count as down. A slow one makes its tenants `degraded`, and the controller replaces it.

**Why slow is not down.** An overload makes all disks slow at once. Controllers send nothing to a node that is down, so every tenant would be `unavailable` although it serves.
A slow node is therefore replaced only by one that is not slow.

**Limit.** The probe reads one block, so it finds a dead device and no single bad sector.

**Test.** `tests/integration/operations/test_failing_disks.py`.
