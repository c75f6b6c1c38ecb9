# Full keepers waited for the age of a small backlog

**Found by** the simulator's schedules with full disks, at seed 501, after an unrelated change had shifted their events.

**Symptom.** Writes had not resumed 10 s after an object storage outage that had filled all three keepers.

**Cause.** The padding of small commits had filled the journals again. Their 15 kB of WAL were below `upload_size`, and only their upload could release a segment.

**Fix.** A keeper without space for writers uploads after at most 1 s.

**Cost.** Up to one small object per second and tenant, while a keeper is full.

**Test.** `simulate --seed 501` failed without the fix; `simulation_test` runs that seed. It was not reproduced on a running cluster.
